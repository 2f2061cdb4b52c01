// The time of day in the header. While no device tells the controller the time, the page counts on from the last.
import { useRef } from "preact/hooks";
import { timeOfDay } from "../words";

export function ShowClock({ time, isStale }: { time: string | null; isStale: boolean }) {
  const aheadMs = useRef<number>();
  if (time && !isStale) aheadMs.current = Date.parse(time) - Date.now();
  if (isStale) return <time>--:--:--</time>;
  if (time) return <time title="The time of day in the show's time zone">{timeOfDay(time)}</time>;
  return (
    <time class="dim" title="No device tells this controller the time">
      {aheadMs.current === undefined ? "no show time" : `≈${timeOfDay(new Date(Date.now() + aheadMs.current).toISOString())}`}
    </time>
  );
}
