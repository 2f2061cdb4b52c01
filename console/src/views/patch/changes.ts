// Sends a change, follows it to its outcome, and remembers how to take it back.
import { useEffect, useState } from "preact/hooks";
import { ask, otherControllers, pause, Refusal } from "../../api";
import { Tone, toneOfOutcome } from "../../tones";
import { Feed, Health, Output, Outputs, Reply, Route, Show } from "../../types";
import { noteUnfinished } from "../../unfinished";
import { someOf } from "../../words";
import { sparingLocks } from "./spare_locks";

/** The view that shows a change's news, besides those that show all. */
export type Topic = "show" | "labels" | "feeds" | "boxes" | "sheet" | "backup";

export interface Change {
  label: string;
  topic?: Topic;
  path: string;
  method?: string;
  body?: object;
  patienceMs?: number;
  /** A mute or an unmute that was made while no controller led. */
  isLeaderless?: boolean;
  /** The outputs whose settings it may alter. */
  sets?: Outputs[];
  /** The outputs that it may alter. Without them it cannot be undone. */
  touches?: Outputs[];
  queue?: "mutes" | "settings";
  /** The rest of it, which the controller has been asked for, or why it cannot be sent. It keeps its place meanwhile. */
  rest?: Promise<Partial<Change> | string>;
}

interface Done {
  label: string;
  touches: Outputs[];
  before: Feed[];
  after?: Feed[];
  /** Of the outputs that it touched, afterwards. One with no route has a delay too. */
  delays?: string;
  show?: ShowFacts;
  /** Of a recall: its id, and the outputs as they were, since one with no route has a delay too. */
  recall?: { id: string; outputs: Output[] };
  /** False until the change has had its first answer, and `before` and `after` are known. */
  isKnown: boolean;
  /** Such a change is listed too, so that Undo does not reach past it unasked. */
  isIrreversible?: boolean;
  /** A declined one stays the latest until the operator skips it. */
  undo?: "under way" | "declined";
}

/** For a change whose outputs are not known yet. */
export const anyOutputs: Outputs = { receiver: "*", output: 1, channels: Infinity };

export const overlap = (one: Outputs, other: Outputs) =>
  (one.receiver === other.receiver || one === anyOutputs || other === anyOutputs) &&
  one.output < other.output + other.channels &&
  other.output < one.output + one.channels;

/** Kept outside the view, so that looking at an alarm loses neither the undo list nor a change under way. */
const desk = { emergency: false, done: [] as Done[], sending: 0, news: null as { tone: Tone; text: string; topic?: Topic } | null };
const drawers = new Set<() => void>();
const redraw = () => drawers.forEach((draw) => draw());

function tell(label: string, outcome: string, reason = "", topic?: Topic) {
  desk.news = { tone: toneOfOutcome(outcome), text: `${label}: ${outcome}${reason && `, ${reason}`}`, topic };
  redraw();
}

async function feedsOn(touches: Outputs[]): Promise<Feed[]> {
  const { routes } = await ask<{ routes: Route[] }>("/routes");
  return routes
    .filter((route) => touches.some((outputs) => overlap(route, outputs)))
    .map(({ standing: _, reason: __, on_backup: ___, unselected_arriving: ____, ...feed }) => feed)
    .map(({ channel_labels: _, output_labels: __, untaken: ___, ...feed }) => feed);
}

interface ShowFacts {
  version: number;
  /** Of devices and streams, in the order of their births. After a change of these, a name may mean another thing. */
  names: string;
  /** All that is listed of them, but for labels. */
  settings: string;
  streams: string[];
}

let lastShow: ShowFacts | undefined;

async function showFacts() {
  const version = (await ask<Health>("/health")).show_version;
  if (version === lastShow?.version) return lastShow;
  const { devices, streams } = await ask<Show>("/show?unconfirmed=true");
  const names = JSON.stringify([devices.map(({ name }) => name), streams.map(({ name, sender }) => [name, sender])]);
  const settings = JSON.stringify([...devices, ...streams].map(({ labels: _, ...rest }) => rest));
  return (lastShow = { version, names, settings, streams: streams.map(({ name }) => name) });
}

const isOn = ({ receiver, output }: Output, outputs: Outputs) => overlap({ receiver, output, channels: 1 }, outputs);

async function outputsOn(touches: Outputs[]) {
  const receivers = new Set(touches.map(({ receiver }) => receiver));
  const only = receivers.size === 1 ? `?receiver=${encodeURIComponent(touches[0].receiver)}` : "";
  const { outputs } = await ask<{ outputs: Output[] }>(`/outputs${only}`);
  return outputs.filter((output) => touches.some((each) => isOn(output, each)));
}

const delaysOf = (outputs: Output[]) => outputs.map((it) => it.delay_samples).join();

const ownIds = new Set<string>();
const freshId = () => [...crypto.getRandomValues(new Uint32Array(3))].map((part) => part.toString(36)).join("");

/** A change that has no outcome yet. It is not `accepted` again after a failure, in which the controller may lose it. */
interface Open {
  change: Change;
  id?: string;
  /** The last that was reported. */
  outcome?: string;
  /** By `performance.now()`. */
  givenAt: number;
  emergency: boolean;
  accepted: boolean;
  /** It runs only under the leader's present one, so no late copy can. One from before it was made would mark it as a retry. */
  ticket?: string;
  /** The leader's ticket when it last accepted it. While that stands, the leader has not forgotten it. */
  acceptedUnder?: string;
  /** The controller's last answer was that it cannot take it yet. */
  isPutOff?: boolean;
  /** What it waits for, how often it has been found waiting, and how often in a row the leader has said why. */
  wait?: { why: string; code?: string; receivers: string[]; times: number; timesExplained: number };
  /** The boxes that the operator has named as switched off. */
  switchedOff?: string[];
  /** The unheard receivers whose routes the operator lets it remove unseen. */
  mayRemove?: string[];
  isGivenUp?: boolean;
  /** The person who made it has left. */
  isAbandoned?: boolean;
}

/** In the order in which the operator made them. */
const open: Open[] = [];

export const isOpenHere = (id: string) => open.some((it) => it.id === id);
const noteOpen = () => noteUnfinished(open.filter((it) => !it.accepted && !it.isAbandoned).map((it) => it.change.label));

/** Nothing more is sent, shown or undone of what has been asked for so far. */
export function abandonChanges() {
  for (const each of open) each.isAbandoned = each.isGivenUp = true;
  Object.assign(desk, { emergency: false, done: [], news: null });
}

const isApply = ({ path }: Change) => /^\/(show|sheet|restore|labels|streams\/.*)$/.test(path);
const editsTheShow = (change: Change) => isApply(change) || change.path.startsWith("/boxes/");
const mayTouchAny = (change: Change) => change.path.startsWith("/scenes/") || isApply(change);
const setsOnly = ({ path, body }: Change, isSuch: (edit: { muted?: boolean }) => boolean) =>
  path === "/outputs" && (body as { edits: object[] }).edits.every(isSuch);
const isMute = (change: Change) => setsOnly(change, (edit) => edit.muted === true);
const isRecall = ({ path, method = "POST" }: Change) => path.startsWith("/scenes/") && method === "POST";
const isInaudible = (change: Change) =>
  setsOnly(change, (edit) => "locked" in edit || "clipping_alarm" in edit) ||
  change.path === "/labels" ||
  (change.path.startsWith("/scenes/") && !isRecall(change));
const reachOf = (change: Change) => change.sets ?? change.touches ?? (mayTouchAny(change) ? [anyOutputs] : []);

/** `one` is the earlier. A mute waits only for unmutes, and an unmute only for what changes the sound. */
function orderMatters(one: Change, other: Change) {
  if ((isMute(other) || other.isLeaderless) && one.queue !== other.queue) return false;
  if (isMute(one) && isMute(other)) return false;
  if (other.queue === "mutes" && isInaudible(one)) return false;
  return reachOf(one).some((it) => reachOf(other).some((its) => overlap(it, its)));
}

const ahead = (mine: Open) => open.slice(0, open.indexOf(mine)).filter(({ change }) => orderMatters(change, mine.change));

/** An apply can be put off for as long as a device is away, or be what another change needs. The show must go on. */
const mustWait = (mine: Open) =>
  ahead(mine).some((it) => !it.accepted && !(it.isPutOff && (isApply(it.change) || isApply(mine.change))));

/** True of an unmute that a later mute waits for. It must not wait for anything itself. */
const holdsUpAMute = (mine: Open) => open.some((it) => isMute(it.change) && ahead(it).includes(mine));

/** The controller takes changes in the order in which they reach it, so a later one must not get there first. */
async function awaitTurn(mine: Open) {
  for (let pauses = 1; mustWait(mine) && !holdsUpAMute(mine) && (!mine.isGivenUp || mine.accepted); ++pauses) {
    await pause(50);
    if (pauses % 20 === 0) noteWait(mine, "an earlier change must go first");
  }
}

async function inTurn(change: Change, work: (mine: Open) => Promise<unknown>) {
  const mine: Open = { change, givenAt: performance.now(), emergency: desk.emergency, accepted: false };
  desk.emergency = false;
  open.push(mine);
  noteOpen();
  try {
    tell(change.label, "pending", mustWait(mine) ? "it waits for an earlier change" : "", change.topic);
    await awaitTurn(mine);
    await work(mine);
    return mine.outcome;
  } finally {
    open.splice(open.indexOf(mine), 1);
    noteOpen();
    redraw();
  }
}

/** `receivers` is given if the leader has said `why`. */
function noteWait(mine: Open, why: string, receivers?: string[], code?: string) {
  const { times = 0, timesExplained = 0 } = mine.wait ?? {};
  mine.wait = { why, code, receivers: receivers ?? [], times: times + 1, timesExplained: receivers ? timesExplained + 1 : 0 };
  redraw();
}

/** A new leader needs a moment to hear the plant, and nobody should be asked meanwhile. */
const timesOfALongWait = 4;

/** The changes that have waited long, with what the operator can do about each. */
function longWaits() {
  return open.flatMap((mine) => {
    const { change, wait, accepted, switchedOff = [] } = mine;
    if (!wait || mine.isAbandoned || (mine.isGivenUp && !accepted) || wait.times < timesOfALongWait) return [];
    return {
      ...wait,
      label: change.label,
      switchedOff,
      nameAsOff:
        editsTheShow(change) && wait.timesExplained >= timesOfALongWait
          ? (boxes: string[]) => ((mine.switchedOff = [...switchedOff, ...boxes]), redraw())
          : null,
      allowRemoval: (boxes: string[]) => (mine.mayRemove = [...(mine.mayRemove ?? []), ...boxes]),
      // The controller goes on with one that it has accepted.
      giveUp: accepted ? null : () => ((mine.isGivenUp = true), redraw()),
    };
  });
}

/** A retry has the same id, so the change is made once however often it has to be sent. */
async function deliver(mine: Open, onAccepted?: (reply: Reply) => Promise<void>) {
  const { label, topic, path, method = "POST", body, patienceMs } = mine.change;
  const request: { id: string; may_remove?: string[]; [key: string]: unknown } = { id: freshId(), who: "console", emergency: mine.emergency, ...body };
  ownIds.add((mine.id = request.id));
  const turn = ++desk.sending;
  const report = (outcome: string, reason?: string) => {
    mine.outcome = outcome;
    noteOpen();
    if (!mine.isAbandoned && (turn === desk.sending || outcome !== "pending")) tell(label, outcome, reason, topic);
    redraw();
  };
  for (report("pending"); ; ) {
    try {
      await awaitTurn(mine);
      if (mine.isAbandoned) return;
      // With a ticket it may be on its way already, and must get there before the mute.
      if (mustWait(mine) && holdsUpAMute(mine) && !mine.ticket) return report("not sent", "a later mute overtook it");
      if (mine.isGivenUp && !mine.accepted) return report("not acknowledged", `given up: ${mine.wait?.why ?? "no answer"}`);
      const sent = { ...request, ticket: mine.ticket ?? "none", switched_off: mine.switchedOff };
      if (mine.mayRemove) sent.may_remove = [...(request.may_remove ?? []), ...mine.mayRemove];
      // A later mute waits until an unmute is accepted, so the news of that must not be held back for its outcome.
      const waitMs = mine.change.queue === "mutes" && !isMute(mine.change) && !mine.accepted ? 0 : 1000;
      const age = mine.change.queue === "mutes" || path === "/outputs/tone" ? `&age_ms=${Math.floor(performance.now() - mine.givenAt)}` : "";
      // This controller may be dead, and any other passes a mute on to the racks.
      for (const peer of isMute(mine.change) && !mine.accepted ? otherControllers() : [])
        ask(`${path}?wait_ms=0${age}`, { method, body: sent, of: peer, patienceMs: 1000 }).catch(() => {});
      const reply = await ask<Reply>(`${path}?wait_ms=${waitMs}${age}`, { method, body: sent, patienceMs });
      await onAccepted?.(reply);
      onAccepted = undefined;
      mine.accepted = true;
      mine.acceptedUnder = reply.ticket;
      const awaited = editsTheShow(mine.change) ? reply.receivers.filter((it) => it.outcome === "pending") : [];
      noteWait(mine, reply.reason, awaited.map((it) => it.receiver));
      report(reply.outcome, reply.reason);
      if (reply.outcome !== "pending") return;
    } catch (error) {
      if (error instanceof Refusal && ((error.status !== 503 && error.status !== 307) || error.code === "outcome-unknown"))
        return report("not acknowledged", error.message);
      const before = mine.ticket;
      const present = error instanceof Refusal ? error.ticket : undefined;
      mine.ticket = present ?? before;
      for (const each of ahead(mine)) each.accepted &&= !!present && each.acceptedUnder === present;
      if (present && !before) continue;
      // Its ticket was good, so the leader may put it off for a long time.
      if (present && present === before && holdsUpAMute(mine)) return report("not acknowledged", "a later mute overtook it");
      // With no leader nothing is accepted, so a mute must make way for the next, and an unmute must not linger.
      const isOvertaken = open.some((it) => it.change.isLeaderless && ahead(it).includes(mine));
      const wasSent = error instanceof Refusal && error.code === "sent-without-leader";
      if (isOvertaken || (wasSent && mine.change.isLeaderless && !isMute(mine.change)))
        return report("not acknowledged", (error as Error).message);
      mine.accepted = false;
      mine.isPutOff = error instanceof Refusal && error.status === 503;
      const isExplained = mine.isPutOff && (isApply(mine.change) || (!!present && present === before));
      const why = wasSent || isExplained ? (error as Refusal).message : "the controller is not answering";
      if (isExplained) noteWait(mine, why, [], (error as Refusal).code);
      else noteWait(mine, why);
      report("pending", `${why}; it will be sent again`);
      await pause(500);
    }
  }
}

type Log = { entries: { id: string; order: number }[]; ticket: string };
let lastOrder = 0;

/** Where the log ends now. That gives the change its ticket too. */
async function endOfLog(mine: Open) {
  const { entries, ticket } = await ask<Log>(`/log?after=${lastOrder}&limit=10000`);
  mine.ticket = ticket;
  return (lastOrder = entries[entries.length - 1]?.order ?? lastOrder);
}

/** Whether somebody else's request, later in the log than `since`, concerns one of `reply`'s receivers, or may. */
async function isShared(reply: Reply, since: number) {
  const most = 20;
  if (reply.order <= since) return (lastOrder = 0), true; // the store was lost, and counts afresh
  const { entries } = await ask<Log>(`/log?after=${since}&limit=${most}`);
  if (entries.length === most) return true;
  const others = entries.filter(({ id }) => !ownIds.has(id));
  const replies = await Promise.all(others.map(({ id }) => ask<Reply>(`/requests/${encodeURIComponent(id)}`)));
  const receivers = new Set(reply.receivers.map(({ receiver }) => receiver));
  return replies.some((it) => it.receivers.some(({ receiver }) => receivers.has(receiver)));
}

function send(change: Change) {
  const { label } = change;
  const earlier = open.map((it) => it.change);
  // It is listed at once, so that an early Undo does not take back the change before it.
  const done: Done = { label, touches: change.touches ?? [], before: [], isKnown: false };
  desk.done.push(done);
  const mistake = change.rest?.then((rest) => {
    if (typeof rest === "string") return rest;
    done.touches = Object.assign(change, rest).touches ?? [];
    return null;
  });
  const forget = () => {
    desk.done = desk.done.filter((it) => it !== done || done.isKnown);
    if (!done.isKnown) Object.assign(done, { touches: [], isKnown: true });
    redraw();
  };
  return inTurn(change, async (mine) => {
    const why = await mistake;
    if (why) return tell(label, "not sent", why);
    const { touches } = change;
    if (!touches) return deliver(mine, async () => void Object.assign(done, { isIrreversible: true, isKnown: true }));
    const isCorrection = earlier.some((it) => orderMatters(it, change));
    const look = async () => ({
      show: await showFacts(),
      since: await endOfLog(mine),
      before: await feedsOn(touches),
      outputs: isRecall(change) ? await outputsOn(touches) : [],
    });
    let seen = await look().catch(() => null);
    // The earlier change goes on being sent, so its correction must too.
    while (!seen && isCorrection && !mine.isGivenUp) {
      noteWait(mine, "the controller is not answering");
      seen = await pause(500).then(look).catch(() => null);
    }
    if (mine.isAbandoned) return;
    if (!seen) return tell(label, "not sent", "the controller is not answering");
    const { show, since, before, outputs } = seen;
    await deliver(mine, async (reply) => {
      // The request or its answer may have been slow. The difference is its own work only if nobody else has patched.
      const after = await feedsOn([...touches, ...before]);
      const delays = delaysOf(await outputsOn([...touches, ...before]));
      const isOwn = !(await isShared(reply, since).catch(() => true));
      if (isRecall(change)) done.recall = { id: reply.id, outputs };
      Object.assign(done, { before, after: isOwn ? after : undefined, delays, show, isKnown: true });
    });
  }).finally(forget);
}

const lacking = (feeds: Feed[], others: Feed[]) => {
  const known = new Set(others.map((feed) => JSON.stringify(feed)));
  return feeds.filter((feed) => !known.has(JSON.stringify(feed)));
};

/** Each output that had no route in `earlier` gets its delay back. */
function removalsOf(feed: Feed, earlier: Output[]) {
  const { receiver, output, channels } = feed;
  const delays = earlier
    .filter((it) => isOn(it, feed) && it.stream === null && it.delay_samples !== feed.delay_samples)
    .map(({ output, delay_samples }) => ({ action: "delay", receiver, output, channels: 1, delay_samples }));
  return [...delays, { action: "remove", receiver, output, channels }];
}

/** The routes of `now` that play what `feed` did, if they do so on all its outputs. */
function partsOf(feed: Feed, now: Feed[]) {
  const sourceOf = ({ stream, first_channel, output, backup, backup_first_channel = output }: Feed) =>
    JSON.stringify([stream, first_channel - output, backup, backup_first_channel - output]);
  const end = feed.output + feed.channels;
  const isWithin = (it: Feed) => overlap(it, feed) && it.output >= feed.output && it.output + it.channels <= end;
  const parts = now.filter((it) => isWithin(it) && sourceOf(it) === sourceOf(feed));
  return parts.reduce((sum, it) => sum + it.channels, 0) === feed.channels ? parts : [];
}

/** What `feeds` give one output. */
function sourceAt(output: Output, feeds: Feed[]) {
  const feed = feeds.find((it) => isOn(output, it));
  if (!feed) return null;
  const channel = (first?: number) => first && first + output.output - feed.output;
  return JSON.stringify([feed.stream, channel(feed.first_channel), feed.backup, channel(feed.backup_first_channel), feed.delay_samples]);
}

/** The edits that take a change back, with the locked outputs that they must leave as they are, or why there are none.
 * They never overwrite somebody else's later work. */
async function reversalOf(done: Done) {
  if (done.isIrreversible) return "it cannot be taken back";
  const touched = [...done.touches, ...done.before];
  const [now, show] = [await feedsOn(touched), await showFacts()];
  const gone = lacking(done.before, now);
  const come = lacking(now, done.before);
  if (gone.length + come.length === 0) return "there is nothing to take back";
  if (show.names !== done.show?.names) return "a show file has been applied since, with other names";
  if (show.settings !== done.show.settings) return "a show file has been applied since, with other settings";
  if (!done.after) return "another change to that receiver came at the same time";
  const outputs = await outputsOn(touched);
  if (JSON.stringify(now) !== JSON.stringify(done.after) || delaysOf(outputs) !== done.delays)
    return "those outputs have been changed since";
  // Patching again joins the parts that a delay made, but another maker's stream cannot be patched by its name.
  const delayed = gone.filter((feed) => {
    const { length } = partsOf(feed, come);
    return length === 1 || (length > 1 && !show.streams.includes(feed.stream));
  });
  const kept = delayed.flatMap((feed) => partsOf(feed, come));
  const whole = [
    ...lacking(come, kept).flatMap((feed) => removalsOf(feed, done.recall?.outputs ?? [])),
    ...lacking(gone, delayed).map((feed) => ({ action: "add", ...feed })),
    ...delayed.map(({ receiver, output, channels, delay_samples }) => ({ action: "delay", receiver, output, channels, delay_samples })),
  ];
  const locked = outputs.filter((it) => it.locked);
  const edits = sparingLocks(whole, locked);
  const differing = outputs.filter((it) => sourceAt(it, done.before) !== sourceAt(it, now));
  const leftOut = someOf(differing.filter((it) => it.locked).map((it) => `${it.receiver}:${it.output}`));
  if (leftOut && differing.every((it) => it.locked)) return `it changed only what is now locked: ${leftOut}`;
  return edits.length > 0 ? { edits, leftOut } : "there is nothing to take back";
}

const undoable = (): Done | undefined => desk.done.filter((done) => done.undo !== "under way").pop();
const unlist = (done?: Done) => ((desk.done = desk.done.filter((it) => it !== done)), redraw());

async function undo() {
  const last = undoable();
  if (!last) return;
  const undosAhead = desk.done.filter((done) => done.undo === "under way");
  last.undo = "under way";
  const label = `Undo “${last.label}”`;
  await inTurn({ label, path: "/routes", touches: [...last.touches, ...last.before] }, async (mine) => {
    while (!last.isKnown || undosAhead.some((done) => done.undo === "under way")) await pause(50);
    if (undosAhead.some((done) => done.undo === "declined")) return delete last.undo;
    const reversal = await reversalOf(last).catch(() => "the controller is not answering");
    if (mine.isAbandoned) return;
    if (typeof reversal === "string") return tell(label, "not sent", reversal);
    const { edits, leftOut } = reversal;
    if (leftOut) mine.change.label += `, but for the locked ${leftOut}`;
    mine.change.body = { edits, together: true, ...(last.recall && { id: `${freshId()}-undoes-${last.recall.id}` }) };
    await deliver(mine, async () => (delete last.undo, unlist(last)));
  });
  if (last.undo) last.undo = "declined";
  redraw();
}

function useRedrawing() {
  const [, setDrawn] = useState(0);
  useEffect(() => {
    const draw = () => setDrawn((drawn) => drawn + 1);
    drawers.add(draw);
    draw(); // News may have come since the first drawing.
    return () => drawers.delete(draw);
  }, []);
}

export const useLongWaits = () => (useRedrawing(), longWaits());

export function useChanges() {
  useRedrawing();
  useEffect(() => () => (desk.emergency = false), []);
  return {
    ...desk,
    send,
    tell,
    undo,
    undoable: undoable(),
    skipUndo: () => unlist(undoable()),
    clearNews: () => ((desk.news = null), redraw()),
    setEmergency: (on: boolean) => ((desk.emergency = on), redraw()),
  };
}

export type Changes = ReturnType<typeof useChanges>;
