// The boxes that have appeared on the networks: each can be adopted, or take the place of a dead one.
import { useState } from "preact/hooks";
import { usePoll } from "../api";
import { Live } from "../live";
import { State } from "../parts/marks";
import { Box, networks } from "../types";
import { counted, spaced } from "../words";
import { Changes, useChanges } from "./patch/changes";
import { Confirmation } from "./patch/confirmation";

const kinds = ["stage-box", "console", "amplifier", "camera", "led-processor"];

interface Choice {
  label: string;
  options: [value: string, text: string][];
  value: string;
  onChoose: (value: string) => void;
}

const Choose = ({ label, options, value, onChoose }: Choice) => (
  <select aria-label={label} value={value} onChange={(event) => onChoose(event.currentTarget.value)}>
    <option value="">{label}…</option>
    {options.map(([each, text]) => (
      <option key={each} value={each}>
        {text}
      </option>
    ))}
  </select>
);

/** Nothing tells the controller where a spare is plugged in, so the crew must know. */
function questionBefore({ plant, routes }: Live, node: string, spare: string) {
  const own = routes.filter(({ receiver, stream }) => receiver === node || plant.streams.get(stream)?.sender === node);
  const switches = networks.flatMap((network) => plant.uplink(node, network)?.upper ?? []).filter((it) => !plant.nodes.get(it)?.undescribed);
  const where = switches.length > 0 ? ` ${spare} must be plugged into ${switches.join(" and ")}, or it will not play.` : "";
  return `${node} is running, and ${counted(own.length, "route")} will stop with it at once.${where} Replace it?`;
}

function Row({ live, box, changes }: { live: Live; box: Box; changes: Changes }) {
  const [[node, kind, rack], setChosen] = useState(["", "", ""]);
  const [isAsking, setAsking] = useState(false);
  const path = `/boxes/${encodeURIComponent(box.name)}`;
  const isLost = (name: string) => !live.telemetry.clocks[name];
  const places = live.plant.topology.nodes
    .filter(({ role }) => role === box.role)
    .sort((one, other) => +isLost(other.name) - +isLost(one.name));
  const racks = live.plant.zones.flatMap((zone) => zone.racks).filter(({ red, blue }) => red && blue);
  const { red, blue } = racks.find(({ name }) => name === rack) ?? { red: undefined, blue: undefined };
  const isDevice = box.role === "device";
  const replace = () => changes.send({ label: `Replace ${node} with ${box.name}`, topic: "boxes", path: `${path}/replace`, body: { node } });
  const adopt = () =>
    changes.send({ label: `Adopt ${box.name}`, topic: "boxes", path: `${path}/adopt`, body: { red, blue, ...(isDevice && { kind }) } });
  return (
    <tr>
      <td class="strong">{box.name}</td>
      <td>
        <div class="bar">
          <Choose
            label="In place of"
            options={places.map(({ name }) => [name, isLost(name) ? `${name} (not heard)` : name])}
            value={node}
            onChoose={(value) => (setChosen([value, kind, rack]), setAsking(false))}
          />
          <button disabled={!node} onClick={() => (isLost(node) ? replace() : setAsking(true))}>
            {node && !isLost(node) ? "Stop and replace it" : "Replace"}
          </button>
        </div>
        {isAsking && <Confirmation question={questionBefore(live, node, box.name)} verb="Replace" onConfirm={replace} onClose={() => setAsking(false)} />}
      </td>
      <td>
        <div class="bar">
          {isDevice && (
            <Choose
              label="As a new"
              options={kinds.map((each) => [each, spaced(each)])}
              value={kind}
              onChoose={(value) => setChosen([node, value, rack])}
            />
          )}
          {racks.length > 0 && (
            <Choose
              label="On switch"
              options={racks.map(({ name }) => [name, name])}
              value={rack}
              onChoose={(value) => setChosen([node, kind, value])}
            />
          )}
          <button disabled={(!rack && racks.length > 0) || (isDevice && !kind)} onClick={adopt}>
            Adopt
          </button>
        </div>
      </td>
    </tr>
  );
}

/** Takes no room until a box appears. It then stays, to show what came of the change. */
export function Boxes({ live }: { live: Live }) {
  const changes = useChanges();
  const boxes = usePoll<{ boxes: Box[] }>("/boxes", 1000).value?.boxes ?? [];
  const news = changes.news?.topic === "boxes" ? changes.news : null;
  if (boxes.length === 0 && !news) return null;
  return (
    <fieldset id="boxes" disabled={!!live.forbidden}>
      <h2>
        New boxes
        <span class="dim">{live.forbidden ?? "A spare takes over the streams, routes and scenes of the box it replaces."}</span>
      </h2>
      <table class="list wide">
        {boxes.map((box) => (
          <Row key={box.name} live={live} box={box} changes={changes} />
        ))}
      </table>
      {news && <State tone={news.tone}>{news.text}</State>}
    </fieldset>
  );
}
