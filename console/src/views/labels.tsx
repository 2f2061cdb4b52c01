// On a device's page: the labels of its outputs and of the streams that it sends, and a new stream for a guest.
import { useState } from "preact/hooks";
import { Live } from "../live";
import { State } from "../parts/marks";
import { Device } from "../types";
import { Changes, useChanges } from "./patch/changes";

interface Place {
  kind: "output" | "channel";
  name: string;
  number: number;
}

/** The labels of a route's channels, or of its outputs. */
export function Labelled({ labels = [], first, count }: { labels?: string[]; first: number; count: number }) {
  const texts = labels.slice(first - 1, first - 1 + count).filter(Boolean);
  return texts.length > 0 ? <small class="wraps" dir="auto">{texts.join(", ")}</small> : null;
}

function Label({ place, text, changes }: { place: Place; text: string; changes: Changes }) {
  const [draft, setDraft] = useState<string | null>(null);
  const [refused, setRefused] = useState<string | null>(null);
  const where = `${place.name} ${place.kind} ${place.number}`;
  const save = async (typed: string) => {
    const outcome = await changes.send({ label: `Label ${where}`, topic: "labels", path: "/labels", body: { labels: [{ ...place, text: typed }] } });
    if (outcome !== "acknowledged") return setRefused(typed);
    setDraft((now) => (now === typed ? null : now));
  };
  return (
    <label>
      {place.number}
      <input
        dir="auto"
        aria-label={where}
        aria-invalid={draft !== null && draft === refused}
        value={draft ?? text}
        onInput={(event) => setDraft(event.currentTarget.value)}
        onChange={(event) => save(event.currentTarget.value)}
      />
      {draft !== null && draft === refused && <small>Not saved: it is {text ? `“${text}”` : "blank"}</small>}
    </label>
  );
}

function NewStream({ from, changes }: { from: string; changes: Changes }) {
  const add = (event: Event) => {
    event.preventDefault();
    const form = new FormData(event.currentTarget as HTMLFormElement);
    const name = `${form.get("name")}`;
    const body = { from, channels: Number(form.get("channels") || 2), card_inputs: form.get("inputs") };
    changes.send({ label: `Add the stream ${name}`, topic: "labels", path: `/streams/${encodeURIComponent(name)}`, method: "PUT", body });
  };
  return (
    <form class="bar" id="new-stream" onSubmit={add}>
      <input name="name" required placeholder="A new stream's name" aria-label="A new stream's name" />
      <input name="channels" type="number" min={1} placeholder="2 channels" aria-label="Its channels" />
      <input name="inputs" placeholder="Card inputs, such as 7-8" aria-label="Its card inputs" />
      <button>Add stream</button>
    </form>
  );
}

export function Labels({ live, device }: { live: Live; device: Device }) {
  const changes = useChanges();
  const sent = live.plant.show.streams.filter(({ sender }) => sender === device.name);
  const groups = [
    { ...device, kind: "output" as const, count: device.outputs },
    ...sent.map((stream) => ({ ...stream, kind: "channel" as const, count: stream.channels })),
  ].filter(({ count }) => count > 0);
  const remove = (name: string) =>
    confirm(`Remove the stream ${name}, and its labels?`) &&
    changes.send({ label: `Remove the stream ${name}`, topic: "labels", path: `/streams/${encodeURIComponent(name)}`, method: "DELETE" });
  return (
    <section class="card stack" id="labels">
      <h2>Labels and streams</h2>
      <fieldset disabled={!!live.forbidden}>
        {groups.map(({ kind, name, count, labels }) => (
          <div class="labels" key={`${kind} ${name}`}>
            <h3>
              {kind === "output" ? "Outputs" : name}
              {kind === "channel" && !live.routes.some(({ stream }) => stream === name) && (
                <button aria-label={`Remove ${name}`} onClick={() => remove(name)}>
                  Remove
                </button>
              )}
            </h3>
            {Array.from({ length: count }, (_, index) => (
              <Label place={{ kind, name, number: index + 1 }} text={labels?.[index] ?? ""} changes={changes} />
            ))}
          </div>
        ))}
        <NewStream from={device.name} changes={changes} />
      </fieldset>
      {changes.news?.topic === "labels" && (
        <p role="status">
          <State tone={changes.news.tone}>{changes.news.text}</State>
        </p>
      )}
    </section>
  );
}
