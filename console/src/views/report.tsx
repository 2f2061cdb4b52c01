// Every break in the sound with its cause, the latest first, and each route's histogram of margin.
import "../style/report.css";

import { useState } from "preact/hooks";
import { fetchText, Refusal, usePoll } from "../api";
import { Live } from "../live";
import { State } from "../parts/marks";
import { Tone } from "../tones";
import { counted, matches, number, pageOf, range } from "../words";
import { offer } from "./patch_files";

interface Stretch {
  local_time: string;
  length: string;
  ongoing: boolean;
}

interface Output {
  receiver: string;
  output: number;
  channels?: number;
  labels: string[];
  stream: string | null;
}

interface Entry extends Stretch {
  cause: string;
  summary: string;
  outputs_hit: number;
  more_outputs: number;
  outputs: (Output & Stretch)[];
}

interface Margins extends Output {
  latency_ms: number;
  least_margin_ms: number | null;
  seconds_with_gaps: number;
  histogram: { margin_ms: number; latency_ms: number; seconds: number }[];
}

interface Answer {
  from: string | null;
  to: string | null;
  earlier_entries: number;
  entries: Entry[];
  untold: (Stretch & { receiver: string })[];
  margins: Margins[];
}

const mostEntries = 200;
const mostOutputs = 50;
const mostOpen = 4;
const everyMs = 3000;

const timeOf = (local: string) => local.slice(11, 23);
const dateAndTimeOf = (local: string) => `${local.slice(0, 10)} ${local.slice(11, 19)}`;
const toneOf = ({ cause }: Entry): Tone => (cause === "unknown" ? "unknown" : cause === "command" ? "warning" : "failing");
const whyNot = (error: unknown) => (error instanceof Refusal ? error.message : "The controller is not answering.");

const Named = ({ receiver, output, channels = 1, labels }: Output) => (
  <>
    <a href={pageOf(receiver)}>{`${receiver}:${range(output, channels)}`}</a> {labels.filter(Boolean).join(", ")}
  </>
);

function Fault({ entry, today }: { entry: Entry; today: string }) {
  const date = entry.local_time.slice(0, 10);
  const [isOpen, setOpen] = useState(entry.outputs.length <= mostOpen);
  return (
    <article class="card break">
      <div>
        <time>{timeOf(entry.local_time)}</time>
        {date !== today && <small>{date}</small>}
      </div>
      <State tone={toneOf(entry)}>{entry.cause}</State>
      <div>
        <p>{entry.summary}</p>
        <details open={isOpen} onToggle={(event) => setOpen(event.currentTarget.open)}>
          <summary>{`${counted(entry.outputs_hit, "output")} · ${entry.length}`}</summary>
          {isOpen && (
            <ul>
              {entry.outputs.map((it) => (
                <li>
                  <Named {...it} />
                  <span class="dim">{`${it.stream ? ` from ${it.stream}` : ""} · ${timeOf(it.local_time)} · ${it.length}`}</span>
                </li>
              ))}
              {entry.more_outputs > 0 && <li class="dim">and {number(entry.more_outputs)} more, which the exported page has</li>}
            </ul>
          )}
        </details>
      </div>
    </article>
  );
}

function Histogram({ route }: { route: Margins }) {
  const most = Math.max(1, ...route.histogram.map(({ seconds }) => seconds));
  return (
    <div class="histogram">
      <p>
        <Named {...route} />
        <small>
          {`from ${route.stream}, at ${route.latency_ms} ms`}
          {route.least_margin_ms !== null && `; the least margin was ${route.least_margin_ms} ms`}
          {route.seconds_with_gaps > 0 && `; ${counted(route.seconds_with_gaps, "second")} had gaps`}
        </small>
      </p>
      <div class="bars">
        {route.histogram.map(({ margin_ms, latency_ms, seconds }) => (
          <span title={`${counted(seconds, "second")} needed a latency of up to ${latency_ms} ms`}>
            {seconds > 0 && number(seconds)}
            <i style={{ height: `${seconds && 2 + (40 * seconds) / most}px` }} />
            {margin_ms}
          </span>
        ))}
      </div>
    </div>
  );
}

function MarginsOf({ live }: { live: Live }) {
  const receivers = live.plant.show.devices.filter(({ outputs }) => outputs > 0).map(({ name }) => name);
  const [chosen, choose] = useState(receivers[0] ?? "");
  const path = `/report?last=0&margins=${encodeURIComponent(chosen.replace(/[*?[\\]/g, "\\$&"))}`;
  const routes = usePoll<Answer>(path, everyMs).value?.margins;
  return (
    <section class="card stack" id="margins">
      <h2>
        Margins<span class="dim">Each bar counts the seconds whose slowest packet had at least that many milliseconds in hand.</span>
      </h2>
      <select aria-label="Receiver" value={chosen} onChange={(event) => choose(event.currentTarget.value)}>
        {receivers.map((name) => (
          <option>{name}</option>
        ))}
      </select>
      {routes?.map((route) => <Histogram route={route} />)}
      {routes?.length === 0 && <p class="dim">It has not played for a second yet.</p>}
    </section>
  );
}

export function Report({ live }: { live: Live }) {
  const [times, setTimes] = useState({ from: "", to: "" });
  const [search, setSearch] = useState("");
  const [mistake, setMistake] = useState("");
  const query = `from=${encodeURIComponent(times.from)}&to=${encodeURIComponent(times.to)}`;
  const { value, error } = usePoll<Answer>(`/report?${query}&last=${mostEntries}&outputs=${search ? 1e6 : mostOutputs}&margins=`, everyMs);
  const exportPage = () => {
    setMistake("");
    fetchText(`/report.html?${query}`, { patienceMs: 60_000 })
      .then((page) => offer(`${live.plant.show.name}-report.html`, page))
      .catch((why) => setMistake(whyNot(why)));
  };
  const narrowed = (entry: Entry): Entry[] => {
    if (!search) return [entry];
    const hits = entry.outputs.filter((it) => matches(search, entry.cause, entry.summary, `${it.receiver}:${it.output}`, it.stream ?? "", ...it.labels));
    return hits.length > 0 ? [{ ...entry, outputs: hits.slice(0, mostOutputs), more_outputs: Math.max(0, hits.length - mostOutputs) }] : [];
  };
  const entries = value?.entries.flatMap(narrowed).reverse();
  return (
    <>
      <div class="bar">
        <input type="search" placeholder="Output, label or cable" value={search} onInput={(event) => setSearch(event.currentTarget.value)} />
        {(["from", "to"] as const).map((end) => (
          <input id={end} aria-label={end} placeholder={`${end} 21:30`} size={12} onChange={(event) => setTimes({ ...times, [end]: event.currentTarget.value.trim() })} />
        ))}
        <button onClick={exportPage}>Export as one page</button>
        {value?.from && <span class="dim">{`${dateAndTimeOf(value.from)} to ${dateAndTimeOf(value.to!)}`}</span>}
      </div>
      {(mistake || !!error) && (
        <p id="mistake">
          <State tone="failing">{mistake || whyNot(error)}</State>
        </p>
      )}
      {entries?.map((entry) => <Fault key={entry.summary + entry.local_time.slice(0, 19) + search} entry={entry} today={value!.to!.slice(0, 10)} />)}
      {entries?.length === 0 && (
        <p class="card empty">{!value!.from ? "The controller has not heard the plant yet." : search ? "No break matches." : "No breaks."}</p>
      )}
      {!!value?.earlier_entries && <p class="dim">There are {number(value.earlier_entries)} earlier. Give a time, or export the page.</p>}
      {!!value?.untold.length && (
        <section class="card" id="untold">
          <h2>
            Not known<span class="dim">These receivers have not told of these times, and may have had breaks then.</span>
          </h2>
          {value.untold.slice(0, mostOutputs).map((it) => (
            <p>{`${it.receiver}: from ${dateAndTimeOf(it.local_time)}, ${it.length}`}</p>
          ))}
          {value.untold.length > mostOutputs && <p class="dim">and {number(value.untold.length - mostOutputs)} more</p>}
        </section>
      )}
      <MarginsOf live={live} />
    </>
  );
}
