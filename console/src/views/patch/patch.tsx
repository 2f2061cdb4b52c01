// The patch view: searches above the matrix, and beside it the chosen crosspoint and the scenes.
import { useMemo, useState } from "preact/hooks";
import { Live } from "../../live";
import { State } from "../../parts/marks";
import { toneOfStanding } from "../../tones";
import { Standing } from "../../types";
import { matches } from "../../words";
import { Axis, Grid, Line, Member } from "./axes";
import { useChanges } from "./changes";
import { Crosspoint } from "./crosspoint";
import { Matrix } from "./matrix";
import { Scenes } from "./scenes";

/** With more members than this, an axis starts with its zones closed. */
const mostOpen = 60;

function useOutline(members: Member[], noun: string, firstSearch = "") {
  const [search, setSearch] = useState(firstSearch);
  const [toggled, setToggled] = useState(new Map<string, boolean>());
  const [zonesOpen, setZonesOpen] = useState<boolean | null>(null);
  const axis = useMemo(() => {
    const found = members.filter(({ name, group }) => matches(search, name, group));
    const usually = zonesOpen ?? (search !== "" || found.length <= mostOpen);
    return new Axis(found, (key, depth) => toggled.get(key) ?? (depth === 0 && usually), noun);
  }, [members, search, toggled, zonesOpen]);
  const reset = (open: boolean | null) => (setZonesOpen(open), setToggled(new Map()));
  return {
    axis, search, reset,
    find: (text: string) => (setSearch(text), reset(null)),
    toggle: (line: Line) => line.open !== undefined && setToggled(new Map(toggled).set(line.key, !line.open)),
  };
}

const Search = ({ outline, label }: { outline: ReturnType<typeof useOutline>; label: string }) => (
  <input type="search" placeholder={label} aria-label={label} value={outline.search} onInput={(event) => outline.find(event.currentTarget.value)} />
);

export function Patch({ live, subject }: { live: Live; subject?: string }) {
  const { plant } = live;
  const [receivers, streams] = useMemo(() => [
    plant.show.devices.filter(({ outputs }) => outputs > 0).map(({ name, outputs }) => ({ name, group: plant.zoneOf(name), channels: outputs })),
    plant.show.streams.map(({ name, sender, channels }) => ({ name, group: plant.zoneOf(sender), channels })),
  ], [plant]);
  const outlines = { rows: useOutline(receivers, "output", subject), columns: useOutline(streams, "channel") };
  const { rows, columns } = outlines;
  const grid = useMemo(() => new Grid(rows.axis, columns.axis, live.routes), [rows.axis, columns.axis, live.routes]);
  const [cursor, setCursor] = useState<string[]>([]);
  const [row, column] = [rows.axis.indexOf(cursor[0]), columns.axis.indexOf(cursor[1])];
  const changes = useChanges();
  const anyClosed = [...rows.axis.lines, ...columns.axis.lines].some((line) => line.depth === 0 && !line.open);

  return (
    <>
      <div class="bar">
        <Search outline={rows} label="Find receivers" />
        <Search outline={columns} label="Find streams" />
        <button id="zones" onClick={() => (rows.reset(anyClosed), columns.reset(anyClosed))}>{anyClosed ? "Open" : "Close"} all zones</button>
        <button id="undo" disabled={!changes.undoable || !!live.forbidden} onClick={changes.undo} title={changes.undoable}>Undo</button>
        <span id="news" role="status">{changes.news && <State tone={changes.news.tone}>{changes.news.text}</State>}</span>
      </div>
      <Matrix grid={grid} row={row} column={column} onChoose={(down, across) => setCursor([down.key, across.key])}
        onToggle={(axis, line) => outlines[axis].toggle(line)} onEnter={() => document.querySelector<HTMLElement>("button.act")?.focus()} />
      <aside class="stack">
        <section class="card" id="crosspoint" aria-live="polite">
          {live.forbidden && <p><State tone="warning">{live.forbidden}</State></p>}
          <Crosspoint live={live} row={rows.axis.lines[row]} column={columns.axis.lines[column]}
            routes={[...(grid.routesAt(row, column) ?? [])]} changes={changes} />
          <label class="check">
            <input type="checkbox" checked={changes.emergency} disabled={!!live.forbidden} onChange={(event) => changes.setEmergency(event.currentTarget.checked)} />
            Emergency: one network is enough
          </label>
        </section>
        <section class="card"><h2>Scenes</h2><Scenes live={live} changes={changes} /></section>
      </aside>
      <footer>
        {(["acknowledged", "pending", "unprotected", "failing", "unconfirmed"] as Standing[]).map((each) => <State tone={toneOfStanding[each]}>{each}</State>)}
        <span class="dim">Arrows move · R opens the receiver, S the stream · Enter goes to the button</span>
      </footer>
    </>
  );
}
