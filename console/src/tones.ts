// How well each thing is, on one scale, so that the same mark means the same in every view.
import { Live } from "./live";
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

export const toneOfClock = (clock?: Clock): Tone =>
  clock ? ({ locked: "good", holdover: "warning", unlocked: "failing" } as const)[clock.state] : "unknown";

/** An acknowledged route may be losing packets or having gaps, and must not then be shown with a tick. */
export function withAilments(routes: Route[], { ailing }: Telemetry): Route[] {
  const severities = new Map(ailing.map(({ receiver, output, severity }) => [`${receiver} ${output}`, severity]));
  return routes.map((route) => {
    const standing = severities.get(`${route.receiver} ${route.output}`);
    if (!standing || worse(toneOfStanding[route.standing], standing) === toneOfStanding[route.standing]) return route;
    if (route.standing === "pending") return route;
    const why = standing === "failing" ? "it is not playing whole" : "one network is losing its packets";
    return { ...route, standing, reason: route.reason ? `${route.reason}; ${why}` : why };
  });
}

/** A host is as well as the worst of its routes and the alarms that name it, so it never contradicts the verdict. */
export function tonesOfHosts({ plant, alarms, routes, telemetry }: Live): (host: string) => Tone {
  const found = new Map<string, Tone>();
  const mark = (host: string, tone: Tone) => found.set(host, worse(found.get(host) ?? "good", tone));
  for (const { name, role } of plant.topology.nodes) {
    if ((role === "device" || role === "grandmaster") && !telemetry.clocks[name]) mark(name, "unknown");
  }
  for (const route of routes) mark(route.receiver, toneOfStanding[route.standing]);
  for (const alarm of alarms) {
    // A break's severity is that of its worst route. Each receiver's own routes say whether it is one of those.
    const isBreak = alarm.cause === "cable-cut" || alarm.cause === "switch-down";
    for (const host of alarm.nodes) mark(host, alarm.severity);
    for (const host of alarm.receivers) {
      mark(host, isBreak ? "unprotected" : alarm.severity);
    }
    for (const link of alarm.cause === "cable-cut" ? plant.topology.links : []) {
      if (link.name === alarm.links[0]) mark(link.lower, alarm.severity);
    }
  }
  return (host) => found.get(host) ?? "good";
}
