// Each output's mute, gain, polarity and lock, and its part in a line check: tone, and alarms on its feed.
import "../style/outputs.css";

import { useState } from "preact/hooks";
import { usePoll } from "../api";
import { Live } from "../live";
import { mutePending } from "../mutes";
import { State } from "../parts/marks";
import { Output } from "../types";
import { counted, pageOf, samplesIn } from "../words";
import { meaningsOf, ofReceivers, patternFor, Place } from "./output_search";
import { anyOutputs, Change, Changes, useChanges } from "./patch/changes";
import { Confirmation } from "./patch/confirmation";

const rowsInPage = 64;
/** As the subject of the address. No receiver has a colon in its name. */
const mutedOnes = ":muted";
const tone = { level_dbfs: -20, hz: 1000, seconds: 10 };
const silenceS = 10;

/** At least the outputs that the controller will take it for: all from a pattern's first bracket on counts as a star. */
function outputsAt({ receiver, output, channels = 1 }: Place, { plant }: Live) {
  const pattern = new RegExp(`^${receiver.replace(/[[\\].*/, "*").replace(/[^\w*-]/g, ".").replace(/\*+/g, ".*")}$`);
  const names = [...plant.devices.keys()].filter((name) => pattern.test(name));
  if (receiver === "*" || names.length === 0) return [anyOutputs];
  return names.map((name) => ({ receiver: name, output: output ?? 1, channels: output ? channels : Infinity }));
}

/** A mute keeps its place among the mutes, and waits for nothing else. */
const set = (changes: Changes, label: string, ...edits: object[]) =>
  changes.send({ label, path: "/outputs", body: { edits }, queue: edits.every((it) => "muted" in it) ? "mutes" : "settings" });

interface GainProps {
  name: string;
  output: Output;
  typed: string | null;
  setTyped: (text: string | null) => void;
  onSet: (decibels: number) => void;
}

function Gain({ name, output, typed, setTyped, onSet }: GainProps) {
  const submit = (event: Event) => (event.preventDefault(), typed !== null && onSet(+typed), setTyped(null));
  return (
    <form class="gain" onSubmit={submit}>
      <input
        type="number"
        min={-60}
        max={12}
        step="any"
        required
        aria-label={`Gain of ${name}`}
        disabled={output.locked}
        value={typed ?? output.gain_db}
        onInput={(event) => setTyped(event.currentTarget.value)}
      />
      <button disabled={typed === null} aria-label={`Set the gain of ${name}`}>
        Set dB
      </button>
    </form>
  );
}

function Row({ output, changes }: { output: Output; changes: Changes }) {
  const name = `${output.receiver}:${output.output}`;
  const place = { receiver: output.receiver, output: output.output };
  const [typed, setTyped] = useState<string | null>(null);
  const isWatched = output.silence_alarm_s > 0 || output.clipping_alarm;
  const isInverted = output.polarity === "inverted";
  const toggle = (word: string, isOn: boolean, edit: object, disabled = false) => (
    <button
      class={word.toLowerCase()}
      aria-label={`${word} ${name}`}
      aria-pressed={isOn}
      disabled={disabled}
      onClick={() => set(changes, `${isOn ? `Un${word.toLowerCase()}` : word} ${name}`, { ...place, ...edit })}
    >
      {word}
    </button>
  );
  const toggleTone = () =>
    changes.send({
      label: output.tone ? `Stop the tone on ${name}` : `Tone on ${name}`,
      path: "/outputs/tone",
      body: { ...place, ...tone, ...(output.tone && { seconds: 0 }) },
      queue: "settings",
    });
  return (
    <tr class={output.mute_pending ? "mute-pending" : undefined}>
      <td class="strong">
        <a href={pageOf(output.receiver)}>{name}</a>
        {output.label && <small class="wraps" dir="auto"> {output.label}</small>}
      </td>
      <td>
        {output.stream ?? <span class="dim">no route</span>}
        {output.stream && <span class="dim"> {output.channel}</span>}
        {output.channel_label && <small class="wraps" dir="auto"> {output.channel_label}</small>}
        {output.delay_samples > 0 && <span class="dim">, {(output.delay_samples / samplesIn.ms).toFixed(2)} ms</span>}
      </td>
      <td class="states">
        {output.mute_pending && <State tone="pending">{mutePending}</State>}
        {output.standing !== "confirmed" && !(output.mute_pending && output.standing === "pending") && (
          <State tone={output.standing === "pending" ? "pending" : "unknown"}>{output.standing}</State>
        )}
        {(output.silent || output.clipping) && <State tone="warning">{output.silent ? "silent" : "clipping"}</State>}
        {typed !== null && +typed !== output.gain_db && <State tone="pending">not sent: it is {output.gain_db}</State>}
      </td>
      <td class="controls">
        <div class="bar">
          {output.kind === "audio" && (
            <>
              {toggle("Mute", output.muted, { muted: !output.muted })}
              <Gain {...{ name, output, typed, setTyped }} onSet={(gain_db) => set(changes, `Gain of ${name}`, { ...place, gain_db })} />
              {toggle("Invert", isInverted, { polarity: isInverted ? "normal" : "inverted" }, output.locked)}
              <button aria-label={`Tone ${name}`} aria-pressed={output.tone} disabled={output.locked && !output.tone} onClick={toggleTone}>
                Tone
              </button>
              {toggle("Watch", isWatched, { silence_alarm_s: isWatched ? 0 : silenceS, clipping_alarm: !isWatched })}
            </>
          )}
          {toggle("Lock", output.locked, { locked: !output.locked })}
        </div>
      </td>
    </tr>
  );
}

const useOutputs = (query: string | null, changes: Changes) =>
  usePoll<{ outputs: Output[]; total: number }>(query && `/outputs?${query}`, 500, changes.news).value;

export function Outputs({ live, subject }: { live: Live; subject?: string }) {
  const isOfMutes = subject === mutedOnes;
  return <OutputList key={isOfMutes} live={live} subject={isOfMutes ? undefined : subject} isOfMutes={isOfMutes} />;
}

function OutputList({ live, subject, isOfMutes }: { live: Live; subject?: string; isOfMutes: boolean }) {
  const usual = useChanges();
  const setBy = ({ body }: Change) => ((body as { edits?: Place[] }).edits ?? [body as Place]).flatMap((it) => outputsAt(it, live));
  const changes: Changes = { ...usual, send: (change) => usual.send({ ...change, isLeaderless: live.onlyMutes, sets: setBy(change) }) };
  const [search, setSearch] = useState<string | null>(null);
  const [chosen, setChosen] = useState<string | null>(null);
  const [onlyMuted, setOnlyMuted] = useState(isOfMutes);
  const [rows, setRows] = useState(rowsInPage);
  const [asking, setAsking] = useState<"Mute" | "Unmute" | null>(null);
  const words = search?.trim();
  const byName = ofReceivers(search === null ? subject ?? "*" : patternFor(words!));
  const named = useOutputs(words ? `limit=0&${byName.query}` : null, changes);
  const meanings = words ? meaningsOf(words, live, named?.total !== 0) : [byName];
  const meaning = meanings.find(({ name }) => name === chosen) ?? meanings[0];
  const listed = useOutputs(`limit=${rows}&${meaning.query}${onlyMuted ? "&muted=true" : ""}`, changes);
  const places = meaning.places ?? (listed?.outputs ?? []).map(({ receiver, output }) => ({ receiver, output }));
  const canSet = places.length > 0 && (!!meaning.places || places.length === listed?.total);
  const these = meaning.these ?? `the ${counted(places.length, "output")} shown`;
  const more = listed ? listed.total - listed.outputs.length : 0;
  // An earlier change's good news must not pass for the answer to this question.
  const news = asking && changes.news?.tone === "good" ? null : changes.news;
  return (
    <section class="card stack">
      <div class="bar">
        <input
          type="search"
          placeholder="Receiver, stream, zone or label"
          aria-label="Find receivers"
          value={search ?? subject ?? ""}
          onInput={(event) => (setSearch(event.currentTarget.value), setChosen(null), setRows(rowsInPage), setAsking(null))}
        />
        {(["Mute", "Unmute"] as const).map((verb) => (
          <button disabled={(!!live.forbidden && !live.onlyMutes) || !canSet} onClick={() => setAsking(verb)}>
            {verb} {places[0]?.receiver === "*" ? "all" : "these"}
          </button>
        ))}
        <p id="news" role="status">
          {news ? <State tone={news.tone}>{news.text}</State> : <span class="dim">{live.forbidden}</span>}
        </p>
        {asking && canSet && (
          <Confirmation
            question={`${asking} ${these}?`}
            verb={asking}
            onConfirm={() => set(changes, `${asking} ${these}`, ...places.map((place) => ({ ...place, muted: asking === "Mute" })))}
            onClose={() => setAsking(null)}
          />
        )}
      </div>
      <div class="chips" id="meanings">
        <button aria-pressed={onlyMuted} onClick={() => setOnlyMuted(!onlyMuted)}>
          Only muted
        </button>
        {meanings.length > 1 &&
          meanings.map((each) => (
            <button aria-pressed={each === meaning} onClick={() => (setChosen(each.name), setAsking(null))}>
              {each.name}
            </button>
          ))}
      </div>
      <fieldset disabled={!!live.forbidden}>
        <table class="list wide" id="outputs">
          {listed?.outputs.map((output) => (
            <Row key={`${output.receiver}:${output.output}`} output={output} changes={changes} />
          ))}
        </table>
      </fieldset>
      {more > 0 && <button onClick={() => setRows(4 * rows)}>Show more: {counted(more, "output")} left</button>}
      <small>
        {listed?.total === 0 && (onlyMuted ? "None of these is muted. " : meaning.kind === "stream" ? "No output plays it. " : "No receiver matches. ")}
        Tone is {tone.hz} Hz at {tone.level_dbfs} dBFS, for {tone.seconds} s. Watch raises an alarm for clipping, or {silenceS} s of
        silence.
      </small>
    </section>
  );
}
