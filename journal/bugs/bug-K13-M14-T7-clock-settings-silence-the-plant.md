# An apply of the clocks' settings silenced the plant

**Seen.** A change of `drift_ppb`, `servo`, `delay_filter` or `election` silenced every output for up to 2.5 s with no gap
reported, and could step clocks. A change of `ptp_domain` silenced them for good.

**Cause.** Every device was destroyed and made again, all at once, and the switches were not told.

**Fix.** Such an apply is refused while a receiver may be playing, and the refusal says how to make it between shows. Our switches
follow it. A single device that comes with other settings now restarts only its PTP clock, and plays on meanwhile, marked
unlocked.

**Test.** `EveryKey`, `ClockSetting.ChangesBetweenShowsAndKeepsTheRoutes` and
`ADeviceWhoseFileHasOtherClockSettings.PlaysOnWhileItsClockStartsAgain`.

**Cost.** Those five keys can be changed only with the receivers off.

**Checked.** An independent reader tried the way between shows on 36 nights (each key and `ptp_profile`; empty disks, switches off, a blackout with a lost store) and twice on native nodes. Every route and scene was kept. [A new domain stepped the clocks](bug-new-domain-steps-every-clock.md), which is mended; so is [a new `election`](bug-new-election-steps-every-clock.md). A sender that is left on loses its lock for some seconds, which `corvane check` may count against `status`.
