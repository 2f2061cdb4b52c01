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
import { State } from "./parts/marks";
import { ShowClock } from "./parts/show_clock";
import { Caller } from "./types";
import { forgetUnfinished, Unfinished } from "./unfinished";
import { Alarms } from "./views/alarms";
import { Clocks } from "./views/clocks";
import { Devices } from "./views/devices";
import { SiteMap } from "./views/map/map";
import { Outputs } from "./views/outputs";
import { Overview } from "./views/overview";
import { abandonChanges } from "./views/patch/changes";
import { Patch } from "./views/patch/patch";
import { Rehearsal } from "./views/rehearsal";
import { ShowFile } from "./views/show_file";
import { lasted } from "./words";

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

const revoked = "Your token is no longer accepted. Ask for a new one.";

function Console({ entered, onLeave }: { entered: Caller; onLeave: (why?: string) => void }) {
  // A token's role can be changed while it is in use.
  const caller = usePoll<{ you: Caller }>("", 2000).value?.you ?? entered;
  const { live, health, staleMs, partlyStaleMs, error } = useLive(caller);
  const names = [...views.keys()].filter((name) => name !== "rehearsal" || health?.rehearsal);
  const [view, subject] = usePlace(names);
  const Shown = views.get(view)!;
  const content = useMemo(() => live && <Shown live={guestsViews.includes(view) ? live : forOperators(live)} subject={subject} />, [live, view, subject]);
  const isRevoked = caller.role === "stranger" || (error instanceof Refusal && error.status === 401);
  useEffect(() => void (isRevoked && onLeave(token.get() ? revoked : "")), [isRevoked]);
  const alarms = health?.alarms.filter((alarm) => !alarm.shelved).length ?? 0;
  const stale = staleMs !== null || partlyStaleMs !== null || (health?.verdict === "unknown" && !health.unheard.length);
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
        <ShowClock time={health?.time ?? null} isStale={staleMs !== null || !health} />
        {caller.name && (
          <button id="caller" onClick={() => onLeave()} title="Log out">
            {caller.name}, {caller.zones ? `guest in ${caller.zones.join(", ")}` : caller.role} · log out
          </button>
        )}
      </header>
      <Banner health={health} staleMs={staleMs} />
      <Unfinished />
      <main key={view} class={`${view} ${stale ? "stale" : ""}`}>
        {content}
      </main>
      <div id="notices">
        {partlyStaleMs !== null && (
          <div id="partly-stale" class="bar" role="alert">
            <State tone="unknown">Some of this page is over {lasted(partlyStaleMs / 1000)} old, though the verdict is fresh.</State>
          </div>
        )}
        {live && <LongWaits live={live} showTime={health?.time ?? null} />}
      </div>
    </>
  );
}

function App() {
  const [visit, setVisit] = useState(0);
  const { value, error } = usePoll<{ you: Caller }>(`?visit=${visit}`, null);
  const [whyLeft, setWhyLeft] = useState("");
  const again = () => setVisit(visit + 1);
  // The next person at this tab must not see the last one's changes, nor send them under another name.
  const leave = (why = "") => (token.forget(), abandonChanges(), forgetUnfinished(), setWhyLeft(why), again());
  const isRevoked = value?.you.role === "stranger" && !!token.get();
  useEffect(() => void (isRevoked && leave(revoked)), [value]);
  if (!value) return <Banner staleMs={error ? 0 : null} />;
  if (value.you.role === "stranger") return <Login why={whyLeft} onEnter={again} />;
  return <Console entered={value.you} onLeave={leave} />;
}

ignoreDoublePresses();
render(<App />, document.body);
