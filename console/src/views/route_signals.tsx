// Feeds the meters in a table of routes. A reading redraws only the meters that are in sight, and never the table.
import { ComponentChildren, createContext } from "preact";
import { useContext, useEffect, useMemo, useRef } from "preact/hooks";
import { usePoll } from "../api";
import { Reading, Route, Stream } from "../types";
import { Levels, Thumbnail } from "./meters";

const Readings = createContext(new Map<number, Reading>());

export function Metered({ path, children }: { path: string; children: ComponentChildren }) {
  const { value, error } = usePoll<{ readings: Reading[] }>(path, 80);
  const readings = new Map((error ? [] : value?.readings ?? []).map((reading) => [reading.output, reading]));
  return <Readings.Provider value={readings}>{children}</Readings.Provider>;
}

export function Signal({ route: { output, channels }, kind }: { route: Route; kind?: Stream["kind"] }) {
  const box = useRef<HTMLDivElement>(null);
  const last = useRef<{ inSight: boolean; reading?: Reading }>({ inSight: true }).current;
  useEffect(() => {
    const observer = new IntersectionObserver((changes) => (last.inSight = changes[changes.length - 1].isIntersecting));
    observer.observe(box.current!);
    return () => observer.disconnect();
  }, []);
  const latest = useContext(Readings).get(output);
  if (last.inSight || !last.reading || !latest) last.reading = latest;
  const { reading } = last;
  const shown = useMemo(
    () => (kind === "video" || (!kind && reading?.picture) ? <Thumbnail reading={reading} /> : <Levels channels={channels} reading={reading} />),
    [reading, channels, kind],
  );
  return <div ref={box}>{shown}</div>;
}
