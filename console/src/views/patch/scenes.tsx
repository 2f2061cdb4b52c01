// Saves the live patch under a name, and recalls it. What cannot be taken back unheard asks twice.
import { useState } from "preact/hooks";
import { ask, usePoll } from "../../api";
import { Live } from "../../live";
import { counted } from "../../words";
import { anyOutputs, Changes } from "./changes";

interface Scene {
  name: string;
  receivers: number;
  routes: number;
}
type Verb = "Recall" | "Delete" | "Replace" | "Save";

export function Scenes({ live, changes }: { live: Live; changes: Changes }) {
  const listed = usePoll<{ scenes: Scene[]; unheard?: string[] }>("/scenes?unconfirmed=true", 5000, changes.news).value;
  const scenes = listed?.scenes ?? [];
  const [name, setName] = useState("");
  const [armed, setArmed] = useState<[Verb, string] | null>(null);

  const act = (verb: Verb, scene: string) => {
    setArmed(null);
    const path = `/scenes/${encodeURIComponent(scene)}`;
    const label = `${verb} ${scene}`;
    if (verb !== "Recall") return changes.send({ label, path, method: verb === "Delete" ? "DELETE" : "PUT" });
    const rest = ask<{ receivers: string[] }>(path)
      .then(({ receivers }) => ({ touches: receivers.map((receiver) => ({ ...anyOutputs, receiver })) }))
      .catch(() => ({ touches: undefined }));
    changes.send({ label, path: `${path}/recall`, touches: [anyOutputs], rest });
  };
  const save = (event: Event) => {
    event.preventDefault();
    scenes.some((scene) => scene.name === name) ? setArmed(["Replace", name]) : act("Save", name);
    setName("");
  };
  const buttons = (scene: string) =>
    armed?.[1] === scene ? (
      <>
        <button onClick={() => setArmed(null)}>Cancel</button>
        <button class="primary" onClick={() => act(...armed)}>
          {armed[0]} now
        </button>
      </>
    ) : (
      <>
        <button onClick={() => setArmed(["Recall", scene])}>Recall</button>
        <button onClick={() => setArmed(["Delete", scene])}>Delete</button>
      </>
    );

  return (
    <fieldset disabled={!!live.forbidden}>
      {listed?.unheard && <small>There may be more, on {counted(listed.unheard.length, "receiver")} not yet heard.</small>}
      {scenes.map((scene) => (
        <div class="scene" key={scene.name}>
          <div>
            <b>{scene.name}</b>
            <small>{counted(scene.routes, "route")}</small>
          </div>
          {buttons(scene.name)}
        </div>
      ))}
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
    </fieldset>
  );
}
