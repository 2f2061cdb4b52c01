// Downloads a patch sheet or a backup, and sends one back once its changes have been seen.
import { useState } from "preact/hooks";
import { ask, fetchText, Refusal } from "../api";
import { Live } from "../live";
import { Difference, Differences } from "../parts/differences";
import { State } from "../parts/marks";
import { counted } from "../words";
import { Changes } from "./patch/changes";

const kinds = {
  sheet: { title: "Patch sheet", verb: "Import", from: "/sheet", to: "/sheet", ending: "csv", mostMiB: 16 },
  backup: { title: "Backup", verb: "Restore", from: "/backup", to: "/restore", ending: "backup", mostMiB: 28 },
};
const patienceMs = 60_000;

interface Chosen {
  body: { file: string; base64: string };
  changes: Difference[];
  notes: string[];
  digest: string;
}

/** The controller is given the bytes, since it knows the encodings. */
const base64Of = (file: File) =>
  new Promise<string>((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(`${reader.result}`.split("base64,")[1] ?? "");
    reader.onerror = () => reject(new Refusal(400, `${file.name} cannot be read.`));
    reader.readAsDataURL(file);
  });

function offer(name: string, text: string) {
  // The browser has dropped the byte order mark that Excel needs.
  const mark = name.endsWith(".csv") && /[^\0-\x7f]/.test(text) ? "\ufeff" : "";
  const href = URL.createObjectURL(new Blob([mark, text], { type: "application/octet-stream" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), patienceMs);
}

export function PatchFile({ kind, live, changes }: { kind: keyof typeof kinds; live: Live; changes: Changes }) {
  const { title, verb, from, to, ending, mostMiB } = kinds[kind];
  const [chosen, setChosen] = useState<Chosen | null>(null);
  const [mistake, setMistake] = useState("");
  const attempt = (work: () => Promise<void>) => {
    setMistake("");
    work().catch((error) => setMistake(error instanceof Refusal ? error.message : "The controller is not answering."));
  };

  const [mayBeOld, setMayBeOld] = useState(false);
  const download = async (unconfirmed = false) => {
    setMayBeOld(false);
    const text = await fetchText(`${from}?unconfirmed=${unconfirmed}`, { patienceMs }).catch((error) => {
      setMayBeOld(error instanceof Refusal && error.status === 503);
      throw error;
    });
    offer(`${live.plant.show.name}${unconfirmed ? " (unconfirmed)" : ""}.${ending}`, text);
  };
  const choose = async (input: HTMLInputElement) => {
    const file = input.files?.[0];
    if (!file) return;
    input.value = ""; // so that the same file can be chosen again after an edit
    setChosen(null);
    if (file.size > mostMiB << 20) throw new Refusal(413, `${file.name}: a ${kind} holds ${mostMiB} MiB at most`);
    const body = { file: file.name, base64: await base64Of(file) };
    setChosen({ ...(await ask<Chosen>(`${to}/preview`, { method: "POST", body, patienceMs })), body });
  };
  const send = ({ body, digest }: Chosen) => {
    setChosen(null);
    changes.send({ label: `${verb} ${body.file}`, topic: kind, path: to, body: { ...body, if_changes: digest }, patienceMs });
  };

  return (
    <section class="card stack file" id={kind}>
      <h2>{title}</h2>
      <div class="bar">
        <button onClick={() => attempt(download)}>Download a {kind}</button>
        {mayBeOld && <button onClick={() => attempt(() => download(true))}>Download it unconfirmed</button>}
        {!live.forbidden && (
          <label class="button">
            {verb} a {kind}…
            <input type="file" onChange={(event) => attempt(() => choose(event.currentTarget))} />
          </label>
        )}
      </div>
      {mistake ? (
        <State tone="warning">{mistake}</State>
      ) : (
        !chosen && changes.news?.topic === kind && <State tone={changes.news.tone}>{changes.news.text}</State>
      )}
      {chosen && (
        <>
          <h3>
            {chosen.body.file} makes {chosen.changes.length > 0 ? counted(chosen.changes.length, "change") : "no change"}
          </h3>
          {chosen.notes.length > 0 && <p class="dim">{chosen.notes.join(" ")}</p>}
          <Differences changes={chosen.changes} />
          <div class="bar decision">
            <button class="primary" disabled={!!live.forbidden} onClick={() => send(chosen)}>
              {verb} now
            </button>
            <button onClick={() => setChosen(null)}>Cancel</button>
          </div>
        </>
      )}
    </section>
  );
}
