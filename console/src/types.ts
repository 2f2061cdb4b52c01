// What the controller's API answers. docs/openapi.yaml is the authority.
export type Network = "red" | "blue";
export const networks: Network[] = ["red", "blue"];

export type Severity = "warning" | "unprotected" | "failing";
export type Verdict = "unknown" | "protected" | "unprotected" | "failing";
/** All but "failing" are the controller's own words for a route. See withAilments. */
export type Standing = "failing" | "unconfirmed" | "pending" | "unprotected" | "silent" | "acknowledged";

export interface Caller {
  role: "stranger" | "viewer" | "guest" | "operator";
  name: string | null;
  zones?: string[];
}

export interface Device {
  name: string;
  kind: string;
  zone: string;
  outputs: number;
  /** So many outputs, from `first_display` on, take only video. The others take only audio. */
  displays: number;
  first_display: number;
  latency_ms: number;
  skew_window_ms: number;
  labels?: string[];
}
export interface Stream {
  name: string;
  /** Empty for another maker's stream. */
  sender: string;
  labels?: string[];
  kind: "audio" | "video";
  channels: number;
  /** Its sender resamples it from another clock. */
  is_feed?: boolean;
}
export type Described = Pick<Stream, "name" | "kind" | "channels">;
export interface Feed {
  sent_to: string;
  state: "unknown" | "absent" | "wrong-format" | "timing" | "wrong-rate" | "playing" | "other-sender" | "two-senders" | "repeated" | "other-address" | "port-in-use";
  fast_ppm?: number;
  buffer_ms?: number;
  whole_on?: Network[];
}
export type Listed = Described & { announced_ms_ago: number | null; feed?: Feed };
export interface Show {
  name: string;
  latency_ms: number;
  time_of_day_offset_s: number;
  devices: Device[];
  streams: Stream[];
}

export interface Box {
  name: string;
  role: "device" | "grandmaster";
}

export interface Node {
  name: string;
  role: string;
  zone: string;
  /** Another maker's switch, which sends no reports. */
  foreign?: boolean;
  /** A switch that stands for a whole network, which the show does not describe. */
  undescribed?: boolean;
}
export interface Link {
  name: string;
  network: Network;
  upper: string;
  lower: string;
  length_m: number;
  bits_per_second: number;
}
export interface Topology {
  skew_window_ms: number;
  nodes: Node[];
  links: Link[];
}

export interface Alarm {
  key: string;
  cause: string;
  severity: Severity;
  title: string;
  effect: string;
  advice: string;
  network: Network | null;
  links: string[];
  nodes: string[];
  receivers: string[];
  routes: number;
  raised: string | null;
  lasted_s: number;
  clearing: boolean;
  /** Of one that is over. */
  earlier_titles?: string[];
  shelved?: { who: string; left_s: number } | null;
}

export interface Health {
  muted_outputs: number;
  /** How many of those the receivers have not confirmed. */
  pending_mutes: number;
  time: string | null;
  time_of_day_offset_s?: number;
  age_ms: number;
  verdict: Verdict;
  unheard: string[];
  grandmaster: string | null;
  alarms: Alarm[];
  notes: string[];
  routes: { protected: number; unprotected: number; failing: number; pending: number };
  /** Those of the failing that may be playing. */
  unseen_routes: number;
  controller: { name: string; leading: boolean; leader: string | null; trouble: string | null };
  peers: string[];
  scene?: string | null;
  patch_digest: string;
  show_version: number;
  rehearsal: boolean;
}

export interface Clock {
  state: "locked" | "holdover" | "unlocked";
  reason: string;
  bound_ns: number | null;
  grandmaster: string | null;
  source: string | null;
  steps_removed: number;
  /** It follows the leader as well as its timestamps and its switches allow. */
  cannot_lock?: boolean;
}

export interface Telemetry {
  grandmaster: string | null;
  clocks: Record<string, Clock | undefined>;
  loads: [down: number | null, up: number | null][];
  ailing: { receiver: string; output: number; severity: "unprotected" | "failing"; network: Network | null }[];
  muted: Record<string, [output: number, channels: number][] | undefined>;
  pending_mutes: Telemetry["muted"];
  cleared: Alarm[];
  elections: { time: string | null; from: string | null; to: string }[];
}

export interface History {
  columns: string[];
  points: (number | null)[][];
}

export interface Outputs {
  receiver: string;
  output: number;
  channels: number;
}
export interface Feed extends Outputs {
  stream: string;
  first_channel: number;
  delay_samples: number;
  backup?: string;
  backup_first_channel?: number;
}
export interface Route extends Feed {
  standing: Standing;
  reason: string;
  /** Its receiver is not heard, and has yet to be given it. */
  untaken?: boolean;
  channel_labels?: string[];
  output_labels?: string[];
  counters?: Counters | null;
  on_backup?: boolean;
  /** Of the source that is not playing. */
  unselected_arriving?: { red: boolean; blue: boolean } | null;
}

export interface LegCounters {
  received: number;
  lost: number;
  late: number;
}
export interface Counters {
  red: LegCounters;
  blue: LegCounters;
  skew_ms: number;
  mean_skew_ms: number;
  margin_ms: number;
  played: number;
  gaps: number;
}

export interface DeviceDetail {
  device: { routes: Route[] };
  gaps: { length_ms: number; channels?: number; incident: { time: string | null; output: number; stream: string; cause: string } }[];
  gaps_left_out: number;
}

export interface Picture {
  width: number;
  height: number;
  ycbcr: string;
}
export interface Reading {
  output: number;
  peaks_dbfs: (number | null)[];
  picture: Picture | null;
}

/** One line of the show log. Which of the rest it has depends on its kind. */
export interface Entry {
  time: string | null;
  kind: string;
  device?: string;
  title?: string;
  severity?: Severity;
  verdict?: Verdict;
  name?: string;
  leading?: boolean;
  id?: string;
  order?: number;
  cause?: string;
  clock?: Clock;
  network?: Network;
  up?: boolean;
  count?: number;
  key?: string;
  who?: string;
}

export interface Request {
  id: string;
  time: string | null;
  who: string;
  what: string;
  outcome: string;
  reason: string;
  order: number;
}

export interface Reply {
  ticket?: string;
  id: string;
  outcome: string;
  reason: string;
  order: number;
  at?: string | null;
  receivers: { receiver: string; outcome: string }[];
}

export interface Output {
  receiver: string;
  output: number;
  kind: "audio" | "video";
  stream: string | null;
  channel: number | null;
  label: string;
  channel_label: string;
  delay_samples: number;
  muted: boolean;
  mute_pending: boolean;
  gain_db: number;
  polarity: "normal" | "inverted";
  locked: boolean;
  silence_alarm_s: number;
  clipping_alarm: boolean;
  tone: boolean;
  silent: boolean;
  clipping: boolean;
  standing: "confirmed" | "pending" | "unconfirmed";
}
