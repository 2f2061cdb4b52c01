# The design's detailed rules

By the end of the work on 0.2.0 the documents had 91,000 words. Every fix had added its rule to a page, in a sentence so short that it had lost its subject, and a stranger could
no longer find the normal case. They were rewritten in about half the words.

Shortening the sentences further was not tried, since that was the fault. Material was moved instead:

| What | Went to |
|---|---|
| The checker's rules and allowances, and the records that only it needs | [lab/checker](../../lab/checker/README.md) |
| The two black-box suites, and the swarm's options | [tests/audit](../../tests/audit/README.md), [tests/swarm](../../tests/swarm/README.md) |
| The insides of the test environments | a README in each one's folder |
| Figures of earlier builds | [earlier-benchmarks](../earlier-benchmarks.md) |
| The protocols' special cases, timers and reasons, and the trials with other people's gear | the pages here |

These pages are not kept up to date: [timing](timing.md), [media](media.md), [routes](routes.md), [live-show](live-show.md), [network](network.md), [security](security.md), [starting](starting.md), [interop](interop.md), [spares](spares.md), [nmos](nmos.md).
