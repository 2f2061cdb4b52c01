// The patch view: searches above the matrix, and beside it the chosen crosspoint and the scenes.
import { useMemo, useState } from "preact/hooks";
import { Live } from "../../live";
import { State } from "../../parts/marks";
import { toneOfStanding } from "../../tones";
import { Standing } from "../../types";
import { Armed } from "./armed";
import { Grid } from "./axes";
import { useChanges } from "./changes";
import { Crosspoint } from "./crosspoint";
import { Matrix } from "./matrix";
import { Only, Outline, useOutlines } from "./outlines";
import { Scenes } from "./scenes";
import { useSources } from "./sources";

const Search = ({ outline, label }: { outline: Outline; label: string }) => (
  <input
    type="search"
    placeholder={label}
    aria-label={label}
    value={outline.search}
    onInput={(event) => outline.find(event.currentTarget.value)}
  />
);

function nothingToShow(only: Only, searched: boolean) {
  if (only === "ailing")
    return searched ? "Nothing that matches is ailing." : "Nothing is ailing: every route is acknowledged.";
  if (only === "patched") return searched ? "Nothing that matches is patched." : "Nothing is patched.";
  return "Nothing matches.";
}

export function Patch({ live, subject }: { live: Live; subject?: string }) {
  const [only, setOnly] = useState<Only>(null);
  const sources = useSources(live);
  const outlines = useOutlines(live, sources, only, subject);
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
        <button id="zones" onClick={() => (rows.reset(anyClosed), columns.reset(anyClosed))}>
          {anyClosed ? "Open" : "Close"} all zones
        </button>
        {(["patched", "ailing"] as const).map((each) => (
          <button aria-pressed={only === each} onClick={() => setOnly(only === each ? null : each)}>
            Only {each}
          </button>
        ))}
        <button
          id="undo"
          disabled={!changes.undoable || !!live.forbidden}
          onClick={changes.undo}
          title={changes.undoable}
        >
          Undo
        </button>
        <span id="news" role="status">
          {changes.news && <State tone={changes.news.tone}>{changes.news.text}</State>}
        </span>
      </div>
      <Matrix
        grid={grid}
        whenEmpty={nothingToShow(only, rows.search + columns.search !== "")}
        row={row}
        column={column}
        onChoose={(down, across) => setCursor([down.key, across.key])}
        onToggle={(axis, line) => outlines[axis].toggle(line)}
        onEnter={() => document.querySelector<HTMLElement>("button.act")?.focus()}
      />
      <aside class="stack">
        <section class="card" id="crosspoint" aria-live="polite">
          {live.forbidden && (
            <p>
              <State tone="warning">{live.forbidden}</State>
            </p>
          )}
          <Crosspoint
            live={live}
            stream={sources.get(columns.axis.lines[column]?.name ?? "")}
            row={rows.axis.lines[row]}
            column={columns.axis.lines[column]}
            routes={[...(grid.routesAt(row, column) ?? [])]}
            changes={changes}
          />
          <label class="check">
            <input
              type="checkbox"
              checked={changes.emergency}
              disabled={!!live.forbidden}
              onChange={(event) => changes.setEmergency(event.currentTarget.checked)}
            />
            Emergency: one network is enough
          </label>
        </section>
        <Armed live={live} changes={changes} />
        <section class="card">
          <h2>Scenes</h2>
          <Scenes live={live} changes={changes} />
        </section>
      </aside>
      <footer>
        {(["acknowledged", "pending", "unprotected", "failing", "unconfirmed"] as Standing[]).map((each) => (
          <State tone={toneOfStanding[each]}>{each}</State>
        ))}
        <span class="tally">Numbers count a closed zone’s routes</span>
        <span class="dim keys">Arrows move · R opens the receiver, S the stream · Enter goes to the button</span>
      </footer>
    </>
  );
}
