// A reload ends the page's retries. This warns before one, and afterwards names those that no controller had taken.
import { useState } from "preact/hooks";
import { State } from "./parts/marks";
import { someOf } from "./words";

const key = "unfinished";
let ofEarlierPage: string[] = JSON.parse(sessionStorage.getItem(key) ?? "[]");
let ofThisPage: string[] = [];

const save = () => sessionStorage.setItem(key, JSON.stringify([...ofEarlierPage, ...ofThisPage]));

/** The labels of the changes that this page is still sending. The controller goes on with the others by itself. */
export function noteUnfinished(labels: string[]) {
  ofThisPage = labels;
  onbeforeunload = labels.length > 0 ? (event) => event.preventDefault() : null;
  save();
}

export const forgetUnfinished = () => ((ofEarlierPage = []), noteUnfinished([]));

export function Unfinished() {
  const [labels, setLabels] = useState(ofEarlierPage);
  if (labels.length === 0) return null;
  const dismiss = () => (setLabels((ofEarlierPage = [])), save());
  return (
    <div id="unfinished" class="bar" role="alert">
      <State tone="warning">
        The page was reloaded before the controller had taken {someOf(labels.map((label) => `“${label}”`))}. Nothing is
        being sent again: check, and repeat what is missing.
      </State>
      <button onClick={dismiss}>Dismiss</button>
    </div>
  );
}
