// On a device's page: the feeds from other clocks that it resamples, and a form that takes in another.
import { useState } from "preact/hooks";
import { sdpOf, usePoll } from "../api";
import { Live } from "../live";
import { State } from "../parts/marks";
import { Tone } from "../tones";
import { Feed, Listed } from "../types";
import { Changes, useChanges } from "./patch/changes";

const troubles: Record<Exclude<Feed["state"], "playing">, [Tone, string]> = {
  unknown: ["unknown", "Not known"],
  absent: ["failing", "Not arriving"],
  "wrong-format": ["failing", "Not in the format of its SDP"],
  "wrong-rate": ["failing", "Not at 48 kHz"],
  timing: ["pending", "Being timed"],
  "other-sender": ["failing", "Comes only from another sender"],
  "two-senders": ["failing", "Two senders: see its alarm"],
  repeated: ["failing", "Repeats its last packets"],
  "other-address": ["failing", "Sent to another address"],
  "port-in-use": ["failing", "Another program has its port"],
};

function standingOf({ state, whole_on = [], fast_ppm = 0, buffer_ms }: Feed): [Tone, string] {
  if (state !== "playing") return troubles[state];
  const clock = `${Math.abs(fast_ppm).toFixed(1)} ppm ${fast_ppm < 0 ? "slow" : "fast"}, buffer ${buffer_ms} ms`;
  if (whole_on.length === 2) return ["good", clock];
  return whole_on.length ? ["unprotected", `${clock}, on ${whole_on[0]} only`] : ["failing", `${clock}, losing packets`];
}

function FeedRows({ names }: { names: string[] }) {
  const { value, error } = usePoll<{ streams: Listed[] }>("/streams", 1000);
  return (
    <table class="list wide">
      {names.map((name) => {
        const feed = value?.streams.find((it) => it.name === name && it.feed)?.feed;
        const [tone, text] = feed && !error ? standingOf(feed) : troubles.unknown;
        return (
          <tr key={name}>
            <td class="strong">{name}</td>
            <td class="wraps">{feed?.sent_to}</td>
            <td>
              <State tone={tone}>{text}</State>
            </td>
          </tr>
        );
      })}
    </table>
  );
}

function NewFeed({ from, changes }: { from: string; changes: Changes }) {
  const streams = usePoll<{ streams: Listed[] }>("/streams", 5000).value?.streams ?? [];
  const announced = streams.filter((it) => it.announced_ms_ago !== null && it.kind === "audio");
  const [sdp, setSdp] = useState("");
  const [trouble, setTrouble] = useState("");
  const choose = (name: string) => {
    setSdp("");
    setTrouble("");
    if (name) sdpOf(name, true).then(setSdp, (error: Error) => setTrouble(error.message));
  };
  const add = (event: Event) => {
    event.preventDefault();
    const name = `${new FormData(event.currentTarget as HTMLFormElement).get("name")}`;
    const path = `/streams/${encodeURIComponent(name)}`;
    changes.send({ label: `Take in the feed ${name}`, topic: "feeds", path, method: "PUT", body: { from, sdp } });
  };
  return (
    <form class="stack" id="new-feed" onSubmit={add}>
      <div class="bar">
        <input name="name" required placeholder="Its name in this show" aria-label="The feed's name in this show" />
        <select aria-label="An announced feed" onChange={(event) => choose(event.currentTarget.value)}>
          <option value="">Paste an SDP, or choose</option>
          {announced.map(({ name }) => (
            <option value={name}>{name}</option>
          ))}
        </select>
        <button>Take in</button>
      </div>
      <textarea required rows={6} aria-label="Its SDP" value={sdp} onInput={(it) => setSdp(it.currentTarget.value)} />
      {trouble && <State tone="failing">{trouble}</State>}
    </form>
  );
}

export function Feeds({ live, device }: { live: Live; device: string }) {
  const changes = useChanges();
  const [isAdding, setAdding] = useState(false);
  const names = live.plant.show.streams.filter((it) => it.sender === device && it.is_feed).map(({ name }) => name);
  return (
    <section class="card stack" id="feeds">
      <h2>Feeds from other clocks</h2>
      {names.length > 0 && <FeedRows names={names} />}
      <fieldset disabled={!!live.forbidden}>
        {isAdding ? (
          <NewFeed from={device} changes={changes} />
        ) : (
          <button onClick={() => setAdding(true)}>Take in a feed</button>
        )}
      </fieldset>
      {changes.news?.topic === "feeds" && (
        <p role="status">
          <State tone={changes.news.tone}>{changes.news.text}</State>
        </p>
      )}
    </section>
  );
}
