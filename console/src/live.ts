// All that the views show, kept up to date, and whether it can still be believed.
import { useEffect, useMemo, useState } from "preact/hooks";
import { unansweredSince, usePoll } from "./api";
import { useLeader } from "./leader";
import { Plant } from "./plant";
import { withAilments } from "./tones";
import { Alarm, Caller, Health, Route, Show, Telemetry, Topology } from "./types";
import { setTimeOfDayOffset } from "./words";

export interface Live {
  plant: Plant;
  alarms: Alarm[];
  notes: string[];
  grandmaster: string | null;
  telemetry: Telemetry;
  routes: Route[];
  /** Why nothing may be changed just now. */
  forbidden: string | null;
  /** No controller leads, but this one still sends mutes. */
  onlyMutes: boolean;
  caller: Caller;
}

/** For the parts in which a guest can change nothing. */
export const forOperators = (live: Live): Live =>
  live.caller.role === "guest" ? { ...live, forbidden: "Your token is only for routes and outputs in its zones." } : live;

const staleAfterMs = 2000;
const telemetryEveryMs = 1000;

/** It must tick by itself: stale data is exactly the case in which nothing else does. */
function useNow() {
  const [, setTick] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTick((tick) => tick + 1), 500);
    return () => clearInterval(timer);
  }, []);
  return performance.now();
}

export function useLive(caller: Caller) {
  const { value: health, heardAt, error } = usePoll<Health>("/health", 75);
  const now = useNow();
  const ageMs = now - (heardAt ?? 0) + (health?.age_ms ?? 0);
  const staleMs = ageMs > staleAfterMs && (health || error) ? ageMs : null;
  useLeader(health?.peers ?? [], staleMs !== null || !health?.controller.leading, staleMs !== null);

  // A controller that comes back may have another show under the same version.
  const connection = error === undefined && health && `${health.controller.name} ${health.show_version}`;
  const show = usePoll<Show>("/show?unconfirmed=true", null, connection).value;
  if (show) setTimeOfDayOffset(health?.time_of_day_offset_s ?? show.time_of_day_offset_s);
  const topology = usePoll<Topology>("/topology?unconfirmed=true", null, connection).value;
  const plant = useMemo(() => show && topology && new Plant(show, topology), [show, topology]);
  // A second's lag would let the views contradict the verdict, so news of it brings the rest at once.
  const news = JSON.stringify([health?.verdict, health?.routes, health?.grandmaster, health?.muted_outputs, health?.pending_mutes]);
  const { value: telemetry, heardAt: telemetryAt = now } = usePoll<Telemetry>("/telemetry", telemetryEveryMs, news);
  const lagMs = now - Math.min(telemetryAt + telemetryEveryMs, unansweredSince());
  const listed = usePoll<{ routes: Route[] }>("/routes", null, `${connection} ${health?.patch_digest}`).value?.routes;
  const routes = useMemo(
    () => listed && telemetry && withAilments(listed, telemetry),
    [listed, JSON.stringify(telemetry?.ailing)],
  );

  const forbidden = caller.role === "viewer"
    ? "You are a viewer, and cannot change anything."
    : staleMs !== null || !health?.controller.leading
    ? "Nothing but mutes can be changed without a leading controller."
    : null;
  const onlyMutes = caller.role !== "viewer" && staleMs === null && !health?.controller.leading && !health?.controller.leader;
  const live = useMemo<Live | undefined>(
    () =>
      plant &&
      health &&
      telemetry && {
        plant,
        alarms: health.alarms,
        notes: health.notes ?? [],
        grandmaster: telemetry.grandmaster,
        telemetry,
        routes: routes ?? [],
        forbidden,
        onlyMutes,
        caller,
      },
    [plant, telemetry, routes, forbidden, onlyMutes, JSON.stringify([health?.alarms, caller])],
  );
  // The verdict is fresh, but something that the views show is not.
  const partlyStaleMs = staleMs === null && lagMs > staleAfterMs ? lagMs : null;
  return { live, health, staleMs, partlyStaleMs, error };
}
