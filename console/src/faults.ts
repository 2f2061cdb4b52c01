// Where each alarm's cause is, and whom it only harms. The crew must walk to the first and not to the second.
import { Live } from "./live";
import { Tone, toneOfStanding, worse } from "./tones";
import { Alarm, Network, networks } from "./types";

export type Fault = [tone: Tone, word: string];

const cableWords: Record<string, string | undefined> = {
  "cable-cut": "cut",
  "path-down": "unreachable",
  loss: "lossy",
  skew: "running late",
};
const isBreak = ({ cause }: Alarm) => ["cable-cut", "switch-down", "path-down", "zone-down"].includes(cause);

/** A zone whose switches are dark too may only have lost its uplinks. */
function lossOfPower({ plant, alarms }: Live, node: string): Fault | undefined {
  const zone = alarms.find((alarm) => alarm.cause === "zone-down" && alarm.nodes.includes(node));
  const mayBeUnplugged = zone?.nodes.some((name) => plant.nodes.get(name)?.role === "switch");
  return zone && [zone.severity, mayBeUnplugged ? "no power, or unplugged" : "no power"];
}

/** Of the cable from a node towards the root. */
export function faultOnCable({ plant, alarms }: Live, node: string, network: Network): Fault | undefined {
  const link = plant.uplink(node, network)?.name;
  const alarm = alarms.find((each) => cableWords[each.cause] && link && each.links.includes(link));
  const mayBeDown = alarm?.cause === "cable-cut" && alarm.nodes.includes(node);
  return alarm && [alarm.severity, mayBeDown ? "cut or down" : cableWords[alarm.cause]!];
}

export function faultOfSwitch(live: Live, name: string, network: Network): Fault | undefined {
  const down = live.alarms.find((alarm) => alarm.cause === "switch-down" && alarm.nodes.includes(name));
  if (down) return [down.severity, "switch down"];
  const fault = faultOnCable(live, name, network) ?? lossOfPower(live, name);
  return fault?.[1] === "cut" ? [fault[0], "uplink cut"] : fault;
}

export const isBeyondBreak = ({ plant, alarms }: Live, node: string, network: Network) =>
  plant.wayUp(node, network).some((link) => alarms.some((alarm) => isBreak(alarm) && alarm.links.includes(link)));

/** In the host itself or its own two cables. */
export function faultOfHost(live: Live, name: string): Fault | undefined {
  const lost = live.alarms.find((alarm) => alarm.cause === "node-lost" && alarm.nodes.includes(name));
  if (lost) return [lost.severity, "lost"];
  if (lossOfPower(live, name)) return lossOfPower(live, name);
  const [red, blue] = networks.map((network) => faultOnCable(live, name, network));
  if (red && blue) return [worse(red[0], blue[0]), red[1] === blue[1] ? `both cables ${red[1]}` : "both cables bad"];
  return red ? [red[0], `red ${red[1]}`] : blue && [blue[0], `blue ${blue[1]}`];
}

/** A host is as well as the worst of its routes and the alarms that name it, so it never contradicts the verdict. */
export function tonesOfHosts(live: Live): (host: string) => Tone {
  const { plant, alarms, routes, telemetry } = live;
  const found = new Map<string, Tone>();
  const mark = (host: string, tone: Tone) => found.set(host, worse(found.get(host) ?? "good", tone));
  for (const { name, role } of plant.topology.nodes) {
    if ((role === "device" || role === "grandmaster") && !telemetry.clocks[name]) mark(name, "unknown");
  }
  for (const route of routes) mark(route.receiver, toneOfStanding[route.standing]);
  const ailing = routes.filter((route) => route.standing !== "acknowledged" && route.standing !== "pending");
  const senders = new Set(ailing.map((route) => plant.streams.get(route.stream)?.sender ?? ""));
  for (const sender of senders) {
    if (networks.some((network) => isBeyondBreak(live, sender, network))) mark(sender, "unprotected");
  }
  for (const alarm of alarms) {
    for (const host of alarm.nodes) mark(host, alarm.severity);
    // A break's severity is that of its worst route. Each receiver's own routes say whether it is one of those.
    for (const host of alarm.receivers) mark(host, isBreak(alarm) ? "unprotected" : alarm.severity);
    for (const link of cableWords[alarm.cause] ? plant.topology.links : []) {
      if (alarm.links.includes(link.name)) mark(link.lower, alarm.severity);
    }
  }
  return (host) => found.get(host) ?? "good";
}
