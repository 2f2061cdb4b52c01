// The console: log-in, the verdict, and the choice of view.
import "uplot/dist/uPlot.min.css";
import "./style/base.css";
import "./style/views.css";
import "./style/patch.css";
import "./style/map.css";
import "./style/phone.css";

import { JSX, render } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { Refusal, token, usePoll } from "./api";
import { ignoreDoublePresses } from "./double_press";
import { forOperators, Live, useLive } from "./live";
import { countOfMutes } from "./mutes";
import { Banner } from "./parts/banner";
import { Login } from "./parts/login";
import { LongWaits } from "./parts/long_waits";
import { Caller } from "./types";
import { Unfinished } from "./unfinished";
import { Alarms } from "./views/alarms";
import { Clocks } from "./views/clocks";
import { Devices } from "./views/devices";
import { SiteMap } from "./views/map/map";
import { Outputs } from "./views/outputs";
import { Overview } from "./views/overview";
import { Patch } from "./views/patch/patch";
import { Rehearsal } from "./views/rehearsal";
import { ShowFile } from "./views/show_file";
import { timeOfDay } from "./words";

type View = (props: { live: Live; subject?: string }) => JSX.Element;
const views = new Map<string, View>(
  Object.entries({
    overview: Overview,
    alarms: Alarms,
    patch: Patch,
    clocks: Clocks,
    devices: Devices,
    show: ShowFile,
    map: SiteMap,
    outputs: Outputs,
    rehearsal: Rehearsal,
  }),
);

/** Those in which a token that is limited to zones can change something. */
const guestsViews = ["patch", "outputs"];

/** The address is #view or #view/device. The keys 1 to 9 change view, and / goes to its search. */
function usePlace(names: string[]): [view: string, subject?: string] {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    onhashchange = () => setHash(location.hash);
    setHash(location.hash); // It may have changed since the first drawing.
    onkeydown = (event) => {
      const isTyped = (event.target as Element).matches("input, select, textarea");
      if (isTyped || event.ctrlKey || event.metaKey || event.altKey) return;
      if (names[+event.key - 1]) location.hash = names[+event.key - 1];
      if (event.key !== "/") return;
      event.preventDefault();
      document.querySelector<HTMLElement>("[type=search]")?.focus();
    };
  }, [names.length]);
  const [view, subject] = hash.slice(1).split("/");
  return [names.includes(view) ? view : "overview", subject && new URLSearchParams(`s=${subject}`).get("s")!];
}

function Console({ caller, onLeave }: { caller: Caller; onLeave: () => void }) {
  const { live, health, staleMs, error } = useLive(caller);
  const names = [...views.keys()].filter((name) => name !== "rehearsal" || health?.rehearsal);
  const [view, subject] = usePlace(names);
  const Shown = views.get(view)!;
  const content = useMemo(() => live && <Shown live={guestsViews.includes(view) ? live : forOperators(live)} subject={subject} />, [live, view, subject]);
  useEffect(() => void (error instanceof Refusal && error.status === 401 && onLeave()), [error]);
  const alarms = health?.alarms.filter((alarm) => !alarm.shelved).length ?? 0;
  const stale = staleMs !== null || (health?.verdict === "unknown" && !health.unheard.length);
  return (
    <>
      <header>
        <h1>
          <img src="/icon.svg" alt="Corvane" />
          {live?.plant.show.name}
        </h1>
        <nav>
          {names.map((name) => (
            <a href={`#${name}`} aria-current={name === view ? "page" : undefined}>
              {name}
              {name === "alarms" && alarms > 0 && <span class="count">{alarms}</span>}
              {name === "outputs" && !!health?.muted_outputs && (
                <span class={`count muted ${health.pending_mutes ? "pending" : ""}`} title={countOfMutes(health.muted_outputs, health.pending_mutes)}>
                  {health.muted_outputs}
                </span>
              )}
            </a>
          ))}
        </nav>
        {staleMs === null && health?.scene && (
          <span id="active-scene" title="The last scene that was recalled">
            {health.scene}
          </span>
        )}
        {health && health.peers.length > 0 && (
          <span id="controller" class="dim">
            from {health.controller.name}
          </span>
        )}
        <time title="The time of day in the show's time zone">{staleMs === null && health ? timeOfDay(health.time) : "--:--:--"}</time>
        {caller.name && (
          <button id="caller" onClick={onLeave} title="Log out">
            {caller.name}, {caller.zones ? `guest in ${caller.zones.join(", ")}` : caller.role} · log out
          </button>
        )}
      </header>
      <Banner health={health} staleMs={staleMs} />
      <Unfinished />
      {live && <LongWaits live={live} />}
      <main class={`${view} ${stale ? "stale" : ""}`}>{content}</main>
    </>
  );
}

function App() {
  const [visit, setVisit] = useState(0);
  const { value, error } = usePoll<{ you: Caller }>(`?visit=${visit}`, null);
  const again = () => setVisit(visit + 1);
  if (!value) return <Banner staleMs={error ? 0 : null} />;
  if (value.you.role === "stranger") return <Login onEnter={again} />;
  return <Console caller={value.you} onLeave={() => (token.forget(), again())} />;
}

ignoreDoublePresses();
render(<App />, document.body);
