// A reload ends the page's retries. This warns before one, and afterwards names the changes that had no outcome.
import { useState } from "preact/hooks";
import { State } from "./parts/marks";
import { someOf } from "./words";

const key = "unfinished";
let ofEarlierPage: string[] = JSON.parse(sessionStorage.getItem(key) ?? "[]");
let ofThisPage: string[] = [];

const save = () => sessionStorage.setItem(key, JSON.stringify([...ofEarlierPage, ...ofThisPage]));

/** The labels of all the changes that this page is still sending or following. */
export function noteUnfinished(labels: string[]) {
  ofThisPage = labels;
  onbeforeunload = labels.length > 0 ? (event) => event.preventDefault() : null;
  save();
}

export function Unfinished() {
  const [labels, setLabels] = useState(ofEarlierPage);
  if (labels.length === 0) return null;
  const dismiss = () => (setLabels((ofEarlierPage = [])), save());
  return (
    <div id="unfinished" class="bar" role="alert">
      <State tone="warning">
        The page was reloaded before {someOf(labels.map((label) => `“${label}”`))} had an outcome. Nothing is being sent
        again: check, and repeat what is missing.
      </State>
      <button onClick={dismiss}>Dismiss</button>
    </div>
  );
}
