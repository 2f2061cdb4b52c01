// Which receivers and streams the matrix shows: what is searched for, and what has been opened.
import { useMemo, useState } from "preact/hooks";
import { Live } from "../../live";
import { muteOf } from "../../mutes";
import { groupBy } from "../../plant";
import { Stream } from "../../types";
import { matches } from "../../words";
import { Axis, Line, Member } from "./axes";

/** With more members than this, an axis starts with its zones closed. */
const mostOpen = 60;

export type Only = "patched" | "ailing" | null;

function useOutline(
  members: Member[],
  noun: string,
  sought: boolean,
  search: string,
  setSearch: (text: string) => void,
) {
  const [toggled, setToggled] = useState(new Map<string, boolean>());
  const [zonesOpen, setZonesOpen] = useState<boolean | null>(null);
  const axis = useMemo(() => {
    const usually = zonesOpen ?? (sought || search !== "" || members.length <= mostOpen);
    return new Axis(members, (key, depth) => toggled.get(key) ?? (depth === 0 && usually), noun);
  }, [members, sought, toggled, zonesOpen]);
  const reset = (open: boolean | null) => (setZonesOpen(open), setToggled(new Map()));
  return {
    axis,
    search,
    reset,
    find: (text: string) => (setSearch(text), reset(null)),
    toggle: (line: Line) => line.open !== undefined && setToggled(new Map(toggled).set(line.key, !line.open)),
  };
}

export type Outline = ReturnType<typeof useOutline>;

const namesOf = (members: Member[]) => new Set(members.map(({ name }) => name));

function membersOf(live: Live, streams: Stream[], searches: string[], only: Only): Member[][] {
  const { plant, routes } = live;
  const groupOf = (sender: string) => (sender ? plant.zoneOf(sender) : "other gear");
  const fed = groupBy(routes, (route) => route.receiver);
  const found = [
    plant.show.devices.map(({ name, outputs, labels }) => ({
      name,
      labels,
      group: plant.zoneOf(name),
      channels: outputs,
      routes: fed.get(name),
      muteOf: (output: number, channels: number) => muteOf(live, { receiver: name, output, channels }),
    })),
    streams.map(({ name, sender, channels, labels }) => ({ name, group: groupOf(sender), channels, labels })),
  ].map((all, axis) =>
    all.filter(({ name, group, channels, labels = [] }) => channels > 0 && matches(searches[axis], name, group, ...labels)),
  );
  if (!only) return found;

  const [receivers, sources] = found.map(namesOf);
  const between = routes
    .filter((route) => only === "patched" || route.standing !== "acknowledged")
    .filter((route) => receivers.has(route.receiver) && sources.has(route.stream));
  const used = [new Set(between.map((route) => route.receiver)), new Set(between.map((route) => route.stream))];
  return found.map((members, axis) => members.filter(({ name }) => used[axis].has(name)));
}

export function useOutlines(live: Live, sources: Map<string, Stream>, only: Only, receiver = "") {
  const [rowSearch, setRowSearch] = useState(receiver);
  const [columnSearch, setColumnSearch] = useState("");
  const [receivers, streams] = useMemo(
    () => membersOf(live, [...sources.values()], [rowSearch, columnSearch], only),
    [sources, only, live.routes, rowSearch, columnSearch, JSON.stringify([live.telemetry.muted, live.telemetry.pending_mutes])],
  );
  const sought = only === "ailing" || (only !== null && rowSearch + columnSearch !== "");
  return {
    rows: useOutline(receivers, "output", sought, rowSearch, setRowSearch),
    columns: useOutline(streams, "channel", sought, columnSearch, setColumnSearch),
  };
}
