// Saves the live patch under a name, and recalls it. A recall, a deletion and a replacement each ask first.
import { Fragment } from "preact";
import { useState } from "preact/hooks";
import { ask, usePoll } from "../../api";
import { forOperators, Live } from "../../live";
import { counted } from "../../words";
import { anyOutputs, Changes } from "./changes";
import { Confirmation } from "./confirmation";

interface Listing {
  scenes: { name: string; receivers: number; routes: number }[];
  unheard?: string[];
}

const questions = {
  Recall: (scene: string) => `Switch the live patch to “${scene}”?`,
  Delete: (scene: string) => `Delete “${scene}”? This cannot be undone.`,
  Replace: (scene: string) => `Replace “${scene}” with the live patch? This cannot be undone.`,
};
type Verb = keyof typeof questions;

const listing = "/scenes?unconfirmed=true";
const pathOf = (scene: string) => `/scenes/${encodeURIComponent(scene)}`;

/** Two names that look the same on the page are the same name. */
const tidied = (name: string) => name.normalize().trim().replace(/\s+/g, " ");

export function Scenes({ live, changes }: { live: Live; changes: Changes }) {
  const listed = usePoll<Listing>(listing, 5000, changes.news).value;
  const [name, setName] = useState("");
  const [keepsDelays, setKeepsDelays] = useState(false);
  const [asking, setAsking] = useState<{ verb: Verb; scene: string } | null>(null);
  const askFirst = (verb: Verb, scene: string) => (changes.clearNews(), setAsking({ verb, scene }));

  const act = (verb: Verb, scene: string) => {
    const path = pathOf(scene);
    const label = `${verb} ${scene}`;
    if (verb !== "Recall") return changes.send({ label, path, method: verb === "Delete" ? "DELETE" : "PUT" });
    const rest = ask<{ receivers: string[] }>(path)
      .then(({ receivers }) => ({ touches: receivers.map((receiver) => ({ ...anyOutputs, receiver })) }))
      .catch(() => ({ touches: undefined }));
    changes.send({ label, path: `${path}/recall`, body: { keep_delays: keepsDelays }, touches: [anyOutputs], rest });
  };
  const save = (event: Event) => {
    event.preventDefault();
    const scene = tidied(name);
    setName("");
    if (!scene) return changes.tell("Save", "not sent", "a scene needs a name");
    // A browser would take these for folders.
    if (/^\.\.?$/.test(scene)) return changes.tell("Save", "not sent", "a scene's name needs more than dots");
    // The list is read afresh, because somebody else may have just used the name.
    const rest = ask<Listing>(listing)
      .catch(() => listed)
      .then((now) => {
        const taken = now?.scenes.find((each) => tidied(each.name) === scene);
        if (taken) askFirst("Replace", taken.name);
        return taken ? "there is a scene of that name" : {};
      });
    changes.send({ label: `Save ${scene}`, path: pathOf(scene), method: "PUT", rest });
  };
  const confirmation = asking && (
    <Confirmation
      question={questions[asking.verb](asking.scene)}
      verb={asking.verb}
      onConfirm={() => act(asking.verb, asking.scene)}
      onClose={() => setAsking(null)}
    />
  );

  return (
    <fieldset disabled={!!forOperators(live).forbidden}>
      {listed?.unheard && <small>There may be more, on {counted(listed.unheard.length, "receiver")} not yet heard.</small>}
      {listed?.scenes.map((scene) => (
        <Fragment key={scene.name}>
          <div class="scene">
            <div>
              <b>{scene.name}</b>
              <small>{counted(scene.routes, "route")}</small>
            </div>
            <button onClick={() => askFirst("Recall", scene.name)}>Recall</button>
            <button onClick={() => askFirst("Delete", scene.name)}>Delete</button>
          </div>
          {asking?.scene === scene.name && asking.verb !== "Replace" && confirmation}
        </Fragment>
      ))}
      {!!listed?.scenes.length && (
        <button aria-pressed={keepsDelays} onClick={() => setKeepsDelays(!keepsDelays)}>
          Keep delays on recall
        </button>
      )}
      <form class="scene" onSubmit={save}>
        <input
          placeholder="Name the live patch"
          aria-label="Scene name"
          required
          maxLength={64}
          value={name}
          onInput={(event) => setName(event.currentTarget.value)}
        />
        <button>Save</button>
      </form>
      {asking?.verb === "Replace" && confirmation}
    </fieldset>
  );
}
