// How one node's clock and cables are, in the same words wherever they are shown.
import { faultOfHost, faultOfSwitch, faultOnCable, isBeyondBreak } from "../faults";
import { Live } from "../live";
import { toneOfClock } from "../tones";
import { Network } from "../types";
import { bitRate, bound, spaced } from "../words";
import { State } from "./marks";

export function ClockState({ live, of }: { live: Live; of: string }) {
  const clock = live.telemetry.clocks[of];
  if (!clock) {
    const isSwitch = live.plant.nodes.get(of)?.role === "switch";
    const fault = isSwitch ? faultOfSwitch(live, of, live.plant.networkOf(of)) : faultOfHost(live, of);
    const [tone, word] = fault ?? ["unknown", "not heard"];
    return <State tone={tone}>{word}</State>;
  }
  const why = clock.state === "locked" ? "" : `: ${clock.cannot_lock ? "cannot lock" : spaced(clock.reason)}`;
  return <State tone={toneOfClock(clock)}>{`${clock.state} ${bound(clock.bound_ns)}${why}`}</State>;
}

export function CableState({ live, of, network }: { live: Live; of: string; network: Network }) {
  const fault = faultOnCable(live, of, network);
  if (fault) return <State tone={fault[0]}>{fault[1]}</State>;
  const [down, up] = live.telemetry.loads[live.plant.uplink(of, network)?.index ?? -1] ?? [];
  if (isBeyondBreak(live, of, network)) return <State tone="unprotected">beyond a break</State>;
  if (live.telemetry.clocks[of] && live.plant.nodes.get(live.plant.uplink(of, network)?.upper ?? "")?.foreign)
    return <State tone="good">heard</State>;
  if (down == null || up == null) return <State tone="unknown">switch not heard</State>;
  if (!live.telemetry.clocks[of]) return <State tone="unknown">not heard</State>;
  return (
    <span class="rates">
      <span>{bitRate(down)} in,</span> <span>{bitRate(up)} out</span>
    </span>
  );
}
