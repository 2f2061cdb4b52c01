// Compares a show file with the running show, and applies it. Routes that it would remove need a separate yes.
import { useState } from "preact/hooks";
import { ask, Refusal } from "../api";
import { Live } from "../live";
import { Difference, Differences } from "../parts/differences";
import { State } from "../parts/marks";
import { counted, range } from "../words";
import { Changes, useChanges } from "./patch/changes";
import { PatchFile } from "./patch_files";

interface Removal {
  scene: string | null;
  receiver: string;
  output: number;
  channels: number;
  stream: string;
  armed: boolean;
  why: string;
}

interface Diff {
  version: number;
  changes: Difference[];
  live_differences: Difference[];
  removals: Removal[];
  removals_digest: string;
}

interface Chosen {
  name: string;
  text: string;
  diff?: Diff;
  mistake?: string;
}

const Removals = ({ removals }: Diff) => (
  <table class="list wide" id="removals">
    <tr>
      <th>In</th>
      <th>Receiver</th>
      <th>Output</th>
      <th>Stream</th>
      <th>Because</th>
    </tr>
    {removals.map(({ scene, receiver, output, channels, stream, armed, why }) => (
      <tr>
        <td>{armed ? "an armed change" : scene ? `scene ${scene}` : <State tone="warning">the live patch</State>}</td>
        <td class="strong">{receiver}</td>
        <td data-heading="output">{range(output, channels)}</td>
        <td>{stream}</td>
        <td class="wraps">{why}</td>
      </tr>
    ))}
  </table>
);

const mostBytes = 32 << 20;

async function compare(file: File): Promise<Chosen> {
  const { name } = file;
  if (file.size > mostBytes) return { name, text: "", mistake: `${name}: a show file holds at most 32 MiB` };
  const text = await file
    .arrayBuffer()
    .then((bytes) => new TextDecoder("utf-8", { fatal: true }).decode(bytes))
    .catch(() => null);
  if (text === null) return { name, text: "", mistake: `${name} cannot be read as UTF-8. Save it in that encoding.` };
  try {
    const body = { file: name, text };
    return { name, text, diff: await ask<Diff>("/show/diff", { method: "POST", body, patienceMs: 60_000 }) };
  } catch (error) {
    return { name, text, mistake: error instanceof Refusal ? error.message : "The controller is not answering." };
  }
}

function Comparison({ live, changes }: { live: Live; changes: Changes }) {
  const [chosen, setChosen] = useState<Chosen | null>(null);
  const [agreed, setAgreed] = useState(false);
  const { show } = live.plant;

  const choose = async (input: HTMLInputElement) => {
    const file = input.files?.[0];
    if (!file) return;
    input.value = ""; // so that the same file can be chosen again after an edit
    setAgreed(false);
    setChosen(await compare(file));
  };
  const apply = ({ name, text }: Chosen, { version, removals, removals_digest }: Diff) => {
    setChosen(null);
    const may_remove = [...new Set(removals.map(({ receiver }) => receiver))];
    const body = { file: name, text, may_remove, if_version: version, if_removals: removals_digest };
    changes.send({ label: `Apply ${name}`, topic: "show", path: "/show", method: "PUT", body });
  };

  const diff = chosen?.diff;
  const removals = diff?.removals.length ?? 0;
  return (
    <fieldset disabled={!!live.forbidden}>
      <section class="card stack">
        <h2>
          Show file
          <span class="dim" id="running">
            The running show has {counted(show.devices.length, "device")} and{" "}
            {counted(show.streams.length, "stream")}.
          </span>
        </h2>
        <div class="bar">
          <label class="button">
            Choose a file…
            <input type="file" accept=".toml" onChange={(event) => choose(event.currentTarget)} />
          </label>
          <span class="dim">{live.forbidden ?? "You will see what it changes before anything happens."}</span>
        </div>
        {!chosen && changes.news?.topic === "show" && (
          <p id="news">
            <State tone={changes.news.tone}>{changes.news.text}</State>
          </p>
        )}
        {chosen?.mistake && (
          <p id="mistake">
            <State tone="warning">{chosen.mistake}</State>
          </p>
        )}
      </section>
      {diff && (
        <section class="card stack">
          <h2>
            {diff.changes.length === 0
              ? `${chosen.name} is the show that is running`
              : `${chosen.name} makes ${counted(diff.changes.length, "change")}`}
            {diff.changes.length > 0 && <span class="dim">Everything else plays on without a gap.</span>}
          </h2>
          <Differences id="differences" changes={diff.changes} />
        </section>
      )}
      {diff && removals > 0 && (
        <section class="card stack">
          <h2>
            It would remove {counted(removals, "route")}
            <span class="dim">To rename something and keep its routes, write was = "old-name" in its block.</span>
          </h2>
          <Removals {...diff} />
        </section>
      )}
      {diff && diff.changes.length > 0 && (
        <div class="card bar decision">
          {removals > 0 && (
            <label class="bar">
              <input type="checkbox" checked={agreed} onChange={() => setAgreed(!agreed)} />
              Yes, remove {removals === 1 ? "that route" : `those ${removals} routes`}
            </label>
          )}
          <button class="primary" disabled={removals > 0 && !agreed} onClick={() => apply(chosen, diff)}>
            Apply now
          </button>
          <button onClick={() => setChosen(null)}>Cancel</button>
        </div>
      )}
      {diff && diff.live_differences.length > 0 && (
        <details class="card" open={diff.changes.length === 0}>
          <summary>
            The live patch differs from the file in {counted(diff.live_differences.length, "place")}. An apply makes none of these changes.
          </summary>
          <Differences id="live-differences" changes={diff.live_differences} />
        </details>
      )}
    </fieldset>
  );
}

export function ShowFile({ live }: { live: Live }) {
  const changes = useChanges();
  return (
    <div class="stack">
      <Comparison live={live} changes={changes} />
      <PatchFile kind="sheet" live={live} changes={changes} />
      <PatchFile kind="backup" live={live} changes={changes} />
    </div>
  );
}
