// How well each thing is, on one scale, so that the same mark means the same in every view.
import { Clock, Route, Standing, Telemetry } from "./types";

const tones = ["good", "pending", "unknown", "warning", "unprotected", "failing"] as const;
export type Tone = (typeof tones)[number];

export const worse = (one: Tone, other: Tone) => (tones.indexOf(other) > tones.indexOf(one) ? other : one);
export const worst = (all: Tone[]) => all.reduce(worse, "good");
export const worstFirst = (one: Tone, other: Tone) => tones.indexOf(other) - tones.indexOf(one);

export const toneOfStanding: Record<Standing, Tone> = {
  acknowledged: "good",
  pending: "pending",
  unconfirmed: "unknown",
  unprotected: "unprotected",
  silent: "failing",
  failing: "failing",
};

export const toneOfOutcome = (outcome: string): Tone =>
  outcome === "acknowledged" ? "good" : outcome === "pending" || outcome === "unprotected" ? outcome : "warning";

const toneOfLock = { locked: "good", holdover: "warning", unlocked: "failing" } as const;
export const toneOfClock = (clock?: Clock): Tone =>
  !clock ? "unknown" : clock.cannot_lock ? "warning" : toneOfLock[clock.state];

/** An acknowledged route may be losing packets or having gaps, and must not then be shown with a tick. */
export function withAilments(routes: Route[], { ailing }: Telemetry): Route[] {
  const ailments = new Map(ailing.map((each) => [`${each.receiver} ${each.output}`, each]));
  return routes.map((route) => {
    if (route.untaken) return { ...route, standing: "pending" };
    const { severity: standing, network } = ailments.get(`${route.receiver} ${route.output}`) ?? {};
    if (!standing || worse(toneOfStanding[route.standing], standing) === toneOfStanding[route.standing]) return route;
    if (route.standing === "pending") return route;
    const why =
      standing === "failing" ? "it is not playing whole" : `${network ?? "one network"} is losing its packets`;
    return { ...route, standing, reason: route.reason ? `${route.reason}; ${why}` : why };
  });
}
