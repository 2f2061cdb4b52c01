// Sends a change, follows it to its outcome, and remembers how to take it back.
import { useEffect, useState } from "preact/hooks";
import { ask, pause, Refusal } from "../../api";
import { Tone, toneOfOutcome } from "../../tones";
import { Feed, Outputs, Reply, Route } from "../../types";

export interface Change {
  label: string;
  path: string;
  method?: string;
  body?: object;
  /** The outputs that it may alter. Without them it cannot be undone. */
  touches?: Outputs[];
}

interface Done {
  label: string;
  touches: Outputs[];
  before: Feed[];
  after?: Feed[];
}

export const overlap = (one: Outputs, other: Outputs) =>
  one.receiver === other.receiver &&
  one.output < other.output + other.channels &&
  other.output < one.output + one.channels;

/** Kept outside the view, so that looking at an alarm loses neither the undo list nor a change under way. */
const desk = { emergency: false, done: [] as Done[], sending: 0, news: null as { tone: Tone; text: string } | null };
let redraw = () => {};

function tell(label: string, outcome: string, reason = "") {
  desk.news = { tone: toneOfOutcome(outcome), text: `${label}: ${outcome}${reason && `, ${reason}`}` };
  redraw();
}

async function feedsOn(touches: Outputs[]): Promise<Feed[]> {
  const { routes } = await ask<{ routes: Route[] }>("/routes");
  return routes
    .filter((route) => touches.some((outputs) => overlap(route, outputs)))
    .map(({ standing: _, reason: __, ...feed }) => feed);
}

const freshId = () => [...crypto.getRandomValues(new Uint32Array(3))].map((part) => part.toString(36)).join("");

/** A retry has the same id, so the change is made once however often it has to be sent. */
async function deliver({ label, path, method = "POST", body }: Change, onAccepted: () => Promise<void>) {
  const request = { id: freshId(), who: "console", emergency: desk.emergency, ...body };
  const turn = ++desk.sending;
  const report = (outcome: string, reason?: string) =>
    (turn === desk.sending || outcome !== "pending") && tell(label, outcome, reason);
  let accepted = false;
  for (report("pending"); ; ) {
    try {
      const reply = await ask<Reply>(`${path}?wait_ms=1000`, { method, body: request });
      if (!accepted) await onAccepted();
      accepted = true;
      report(reply.outcome, reply.reason);
      if (reply.outcome !== "pending") return;
    } catch (error) {
      if (error instanceof Refusal && error.status !== 503 && error.status !== 307)
        return report("not acknowledged", error.message);
      report("pending", "the controller is not answering; it will be sent again");
      await pause(500);
    }
  }
}

async function send(change: Change) {
  const { label, touches } = change;
  const before = touches && (await feedsOn(touches).catch(() => null));
  if (before === null) return tell(label, "not sent", "the controller is not answering");
  await deliver(change, async () => {
    if (touches && before) desk.done.push({ label, touches, before, after: await feedsOn([...touches, ...before]) });
  });
}

const lacking = (feeds: Feed[], others: Feed[]) => {
  const known = new Set(others.map((feed) => JSON.stringify(feed)));
  return feeds.filter((feed) => !known.has(JSON.stringify(feed)));
};

/** Only the routes that differ are touched, and all on one sample. It will not overwrite somebody else's later work. */
async function undo() {
  const last = desk.done.pop();
  if (!last) return;
  const label = `Undo “${last.label}”`;
  const now = await feedsOn([...last.touches, ...last.before]).catch(() => null);
  if (!now) return desk.done.push(last), tell(label, "not sent", "the controller is not answering");
  const gone = lacking(last.before, now);
  const come = lacking(now, last.before);
  if (gone.length + come.length === 0) return tell(label, "not sent", "there is nothing to take back");
  if (JSON.stringify(now) !== JSON.stringify(last.after))
    return tell(label, "not sent", "those outputs have been changed since");
  const edits = [
    ...come.map(({ receiver, output }) => ({ action: "remove", receiver, output })),
    ...gone.map((feed) => ({ action: "add", ...feed })),
  ];
  await deliver({ label, path: "/routes", body: { edits, together: true } }, async () => {});
}

export function useChanges() {
  const [, setDrawn] = useState(0);
  useEffect(() => {
    redraw = () => setDrawn((drawn) => drawn + 1);
    return () => (redraw = () => {});
  }, []);
  const setEmergency = (on: boolean) => ((desk.emergency = on), redraw());
  return { ...desk, send, tell, undo, setEmergency, undoable: desk.done[desk.done.length - 1]?.label };
}

export type Changes = ReturnType<typeof useChanges>;
