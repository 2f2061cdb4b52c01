// The patch view: searches above the matrix, and beside it the chosen crosspoint and the scenes.
import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import { Live } from "../../live";
import { State } from "../../parts/marks";
import { takes } from "../../plant";
import { toneOfStanding } from "../../tones";
import { Standing } from "../../types";
import { Armed } from "./armed";
import { Grid, Line } from "./axes";
import { OnBackup } from "./backup_source";
import { useChanges } from "./changes";
import { Crosspoint } from "./crosspoint";
import { Matrix } from "./matrix";
import { Only, Outline, useOutlines } from "./outlines";
import { Scenes } from "./scenes";
import { useSources } from "./sources";
import { Undo } from "./undo";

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

/** A change removes or disables the button that made it. The keyboard then carries on from the matrix. */
function useFocusFallback() {
  useLayoutEffect(() => {
    const view = document.querySelector("main")!;
    let focused: Element | null = null;
    const onFocus = (event: Event) => (focused = event.target as Element);
    const watcher = new MutationObserver(() => {
      const isLost = focused && (!focused.isConnected || focused.matches(":disabled"));
      if (isLost && [focused, document.body].includes(document.activeElement))
        view.querySelector<HTMLElement>(".matrix")?.focus({ preventScroll: true });
    });
    view.addEventListener("focusin", onFocus);
    watcher.observe(view, { subtree: true, childList: true, attributeFilter: ["disabled"] });
    return () => (watcher.disconnect(), view.removeEventListener("focusin", onFocus));
  }, []);
}

export function Patch({ live, subject }: { live: Live; subject?: string }) {
  const [only, setOnly] = useState<Only>(null);
  const sources = useSources(live);
  const outlines = useOutlines(live, sources, only, subject);
  const { rows, columns } = outlines;
  const canMeet = (down: Line, across: Line) => {
    const [device, stream] = [live.plant.devices.get(down.name ?? ""), sources.get(across.name ?? "")];
    return !device || !stream || takes(device, stream, down.channel);
  };
  const grid = useMemo(
    () => new Grid(rows.axis, columns.axis, live.routes, canMeet),
    [rows.axis, columns.axis, live.routes],
  );
  const [cursor, setCursor] = useState<string[]>([]);
  const [row, column] = [rows.axis.indexOf(cursor[0]), columns.axis.indexOf(cursor[1])];
  const changes = useChanges();
  useFocusFallback();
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
      </div>
      <div class="outcome">
        <Undo changes={changes} forbidden={!!live.forbidden} />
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
        <OnBackup live={live} changes={changes} />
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
            Emergency: one network is enough for the next change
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
