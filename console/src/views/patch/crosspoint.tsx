// The chosen crosspoint: how its routes stand and why, their delays, and the means to patch it.
import { useState } from "preact/hooks";
import { sdpOf } from "../../api";
import { Live } from "../../live";
import { muteOf } from "../../mutes";
import { Muted, State } from "../../parts/marks";
import { takes } from "../../plant";
import { toneOfStanding } from "../../tones";
import { Device, Route, Stream } from "../../types";
import { pageOf, range } from "../../words";
import { Line } from "./axes";
import { BackupSource } from "./backup_source";
import { Changes, overlap } from "./changes";
import { Delay } from "./delay";

function Patched({ live, route, only, changes }: { live: Live; route: Route; only?: number; changes: Changes }) {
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
        Channel {range(route.first_channel, route.channels)} on output {range(route.output, route.channels)}{" "}
        <Muted words={muteOf(live, route)} />
      </p>
      <Delay
        outputs={outputs}
        isWholeRoute={outputs.channels === route.channels}
        present={route.delay_samples}
        changes={changes}
      />
      <button class="act" onClick={unpatch}>
        Unpatch output {where}
      </button>
    </div>
  );
}

/** As much of the stream as fits: on the chosen output, or else on the first free ones that take its kind. */
function suggestion({ device, stream, row, column }: Ends, routes: Route[]) {
  const wanted = column.channel ? 1 : stream.channels;
  const places = (row.channel ? [row.channel] : Array.from({ length: device.outputs }, (_, i) => i + 1)).map((output) => {
    let channels = 0;
    while (channels < wanted && takes(device, stream, output + channels)) ++channels;
    return { receiver: device.name, output, channels };
  });
  const most = Math.max(...places.map(({ channels }) => channels));
  const widest = places.filter(({ channels }) => channels === most);
  const { output, channels } = widest.find((place) => !routes.some((route) => overlap(route, place))) ?? widest[0];
  return { first_channel: column.channel ?? 1, channels, output };
}

interface Ends {
  device: Device;
  stream: Stream;
  row: Line;
  column: Line;
}

function NewRoute({ ends, routes, changes }: { ends: Ends; routes: Route[]; changes: Changes }) {
  const { device, stream } = ends;
  const [draft, setDraft] = useState(() => suggestion(ends, routes));
  const feed = { ...draft, receiver: device.name, stream: stream.name };
  const ousted = [...new Set(routes.filter((route) => overlap(route, feed)).map((route) => route.stream))];
  const patch = (event: Event) => {
    event.preventDefault();
    const label = `Patch ${stream.name} to ${device.name} ${range(feed.output, feed.channels)}`;
    const adding = (source?: object) => ({ body: { edits: [{ action: "add", ...feed, ...source }] } });
    const announced = () =>
      sdpOf(stream.name)
        .then((sdp) => adding({ sdp, sap: true }))
        .catch(() => "no one stream is announced under that name, or it is not the one that is routed");
    const source = stream.sender ? adding() : { rest: announced() };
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
    <form class="draft" onSubmit={patch}>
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
  const draft = !takes(device, stream, row.channel) ? (
    <p class="dim">
      {stream.name} is {stream.kind}, which {row.channel && `output ${row.channel} of `}
      {device.name} does not take.
    </p>
  ) : (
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
          <Patched key={`${row.key} ${column.key} ${route.output}`} live={live} route={route} only={outputOf(route)} changes={changes} />
        ))}
        {stream.kind === "audio" &&
          routes.map((route) => (
            <BackupSource key={`backup ${row.key} ${column.key} ${route.output}`} live={live} route={route} changes={changes} />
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
