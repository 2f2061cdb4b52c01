// The chosen crosspoint: how its routes stand and why, their delays, and the means to patch it.
import { useState } from "preact/hooks";
import { sdpOf } from "../../api";
import { Live } from "../../live";
import { State } from "../../parts/marks";
import { toneOfStanding } from "../../tones";
import { Device, Feed, Route, Stream } from "../../types";
import { pageOf, range, samplesIn } from "../../words";
import { Line } from "./axes";
import { Changes, overlap } from "./changes";

type Unit = keyof typeof samplesIn;

const onSubmit = (act: () => void) => (event: Event) => (event.preventDefault(), act());

function Delay({ route, changes }: { route: Route; changes: Changes }) {
  const [unit, setUnit] = useState<Unit>("ms");
  const [typed, setTyped] = useState<string | null>(null);
  const inUnit = (samples: number, each: Unit) => +(samples / samplesIn[each]).toFixed(2);
  const samples = typed === null ? route.delay_samples : Math.round(+typed * samplesIn[unit]);
  const { receiver, output } = route;
  const set = () => {
    const edits = [{ action: "delay", receiver, output, delay_samples: samples }];
    changes.send({
      label: `Delay ${receiver} ${output} by ${inUnit(samples, unit)} ${unit}`,
      path: "/routes",
      body: { edits },
      touches: [route],
    });
    setTyped(null);
  };
  const units = Object.keys(samplesIn) as Unit[];
  return (
    <form class="delay" onSubmit={onSubmit(set)}>
      <small>Delay</small>
      <input
        type="number"
        min={0}
        step="any"
        required
        aria-label="Delay"
        value={typed ?? inUnit(samples, unit)}
        onInput={(event) => setTyped(event.currentTarget.value)}
      />
      <select aria-label="Unit" value={unit} onChange={(event) => setUnit(event.currentTarget.value as Unit)}>
        {units.map((each) => (
          <option value={each}>{each}</option>
        ))}
      </select>
      <button disabled={samples === route.delay_samples}>Set delay</button>
      <small>
        ={" "}
        {units
          .filter((each) => each !== unit)
          .map((each) => `${inUnit(samples, each)} ${each}`)
          .join(" = ")}
      </small>
    </form>
  );
}

function Patched({ route, only, changes }: { route: Route; only?: number; changes: Changes }) {
  const outputs = { receiver: route.receiver, output: only ?? route.output, channels: only ? 1 : route.channels };
  const where = range(outputs.output, outputs.channels);
  const unpatch = () =>
    changes.send({
      label: `Unpatch ${route.receiver} ${where}`,
      path: "/routes",
      body: { edits: [{ action: "remove", ...outputs }] },
      touches: [outputs],
    });
  return (
    <div class="patched">
      <State tone={toneOfStanding[route.standing]}>{route.standing}</State>
      <p class="dim">{route.reason || "Saved in both places, and arriving on red and on blue."}</p>
      <p>
        Channel {range(route.first_channel, route.channels)} on output {range(route.output, route.channels)}
      </p>
      <Delay route={route} changes={changes} />
      <button class="act" onClick={unpatch}>
        Unpatch output {where}
      </button>
    </div>
  );
}

function firstFree(device: Device, routes: Route[], channels: number) {
  for (let output = 1; output + channels - 1 <= device.outputs; ++output) {
    if (!routes.some((route) => overlap(route, { receiver: device.name, output, channels }))) return output;
  }
  return 1;
}

/** A delay belongs to the loudspeaker, so each output keeps the one that it has. Outputs that differ get a route each. */
function keepingDelays(feed: Omit<Feed, "delay_samples">, routes: Feed[], usual: number) {
  const parts: (typeof feed & { delay_samples?: number })[] = [];
  for (let i = 0; i < feed.channels; ++i) {
    const part = { ...feed, output: feed.output + i, first_channel: feed.first_channel + i, channels: 1 };
    const delay_samples = routes.find((route) => overlap(route, part))?.delay_samples;
    const last = parts[parts.length - 1];
    if (last && (last.delay_samples ?? usual) === (delay_samples ?? usual)) ++last.channels;
    else parts.push({ ...part, delay_samples });
  }
  return parts;
}

interface Ends {
  device: Device;
  stream: Stream;
  row: Line;
  column: Line;
}

function NewRoute({
  ends: { device, stream, row, column },
  routes,
  changes,
}: {
  ends: Ends;
  routes: Route[];
  changes: Changes;
}) {
  const [draft, setDraft] = useState(() => {
    const channels = column.channel ? 1 : Math.min(stream.channels, device.outputs + 1 - (row.channel ?? 1));
    return { first_channel: column.channel ?? 1, channels, output: row.channel ?? firstFree(device, routes, channels) };
  });
  const feed = { ...draft, receiver: device.name, stream: stream.name };
  const ousted = [...new Set(routes.filter((route) => overlap(route, feed)).map((route) => route.stream))];
  const patch = () => {
    const label = `Patch ${stream.name} to ${device.name} ${range(feed.output, feed.channels)}`;
    const adding = (source?: object) => ({
      bodyFor: (before: Feed[]) => ({
        edits: keepingDelays(feed, before, device.delay_samples).map((part) => ({ action: "add", ...part, ...source })),
      }),
    });
    const announced = () =>
      sdpOf(stream.name)
        .then((sdp) => adding({ sdp, sap: true }))
        .catch(() => "no one stream is announced under that name");
    const source = stream.kind === "foreign" ? { rest: announced() } : adding();
    changes.send({ label, path: "/routes", touches: [feed], ...source });
  };
  const field = (key: keyof typeof draft, label: string, most: number) => (
    <label>
      {label}
      <input
        type="number"
        min={1}
        max={most}
        required
        value={draft[key] || ""}
        onInput={(event) => setDraft({ ...draft, [key]: +event.currentTarget.value })}
      />
    </label>
  );
  return (
    <form class="draft" onSubmit={onSubmit(patch)}>
      {field("first_channel", "From channel", stream.channels)}
      {field("channels", "How many", stream.channels + 1 - draft.first_channel)}
      {field("output", "To output", device.outputs + 1 - draft.channels)}
      {ousted.length > 0 && <State tone="warning">This replaces {ousted.join(", ")}</State>}
      <button class="primary act">Patch to output {range(feed.output, feed.channels)}</button>
    </form>
  );
}

interface Props {
  live: Live;
  stream?: Stream;
  row?: Line;
  column?: Line;
  routes: Route[];
  changes: Changes;
}

export function Crosspoint({ live, stream, row, column, routes, changes }: Props) {
  const device = live.plant.devices.get(row?.name ?? "");
  if (!device || !stream || !row || !column) {
    return <p class="dim">Choose where a stream meets a receiver. Touch a name to open it, down to channels.</p>;
  }
  const outputOf = (route: Route) =>
    row.channel ?? (column.channel && route.output + column.channel - route.first_channel);
  const draft = (
    <NewRoute
      key={`${row.key} ${column.key}`}
      ends={{ device, stream, row, column }}
      changes={changes}
      routes={live.routes.filter((route) => route.receiver === device.name)}
    />
  );
  return (
    <>
      <h3>
        {stream.name}
        {column.channel && ` ${column.channel}`} → <a href={pageOf(device.name)}>{device.name}</a>
        {row.channel && ` ${row.channel}`}
      </h3>
      <fieldset disabled={!!live.forbidden}>
        {routes.map((route) => (
          <Patched key={`${route.receiver} ${route.output}`} route={route} only={outputOf(route)} changes={changes} />
        ))}
        {routes.length === 0 ? (
          draft
        ) : (
          <details>
            <summary>Patch it to other outputs too</summary>
            {draft}
          </details>
        )}
      </fieldset>
    </>
  );
}
