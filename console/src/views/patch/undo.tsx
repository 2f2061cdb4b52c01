// The Undo button, with the change that it would take back written beside it.
import { useState } from "preact/hooks";
import { doublePressMs } from "../../double_press";
import { Changes } from "./changes";

export function Undo({ changes: { undoable, undo, skipUndo }, forbidden }: { changes: Changes; forbidden: boolean }) {
  const [justPressed, setJustPressed] = useState(false);
  const press = () => {
    setJustPressed(true);
    setTimeout(() => setJustPressed(false), doublePressMs);
    undo();
  };
  return (
    <div class="undo">
      <button id="undo" disabled={!undoable || forbidden || justPressed} onClick={press} aria-describedby="undoable">
        Undo
      </button>
      <small id="undoable">{undoable?.label}</small>
      {undoable?.undo === "declined" && (
        <button onClick={skipUndo} title="Leave that change as it is, so that Undo reaches the one before">
          Skip
        </button>
      )}
    </div>
  );
}
