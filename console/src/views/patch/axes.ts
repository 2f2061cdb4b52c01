// The matrix's rows and columns, each an outline of zone, device or stream, and channel; and the routes in each cell.
import { mutePending } from "../../mutes";
import { groupBy } from "../../plant";
import { Route } from "../../types";

export interface Member {
  name: string;
  group: string;
  channels: number;
  labels?: string[];
  /** Of a receiver, so that each output can say what feeds it. */
  routes?: Route[];
  /** Of a receiver: how those outputs are muted, in words. */
  muteOf?: (output: number, channels: number) => string;
}

export interface Line {
  key: string;
  label: string;
  depth: 0 | 1 | 2;
  /** Undefined if there is nothing inside. */
  open?: boolean;
  name?: string;
  channel?: number;
  /** Whether any of its outputs is muted, or is to be. */
  mute?: "muted" | "pending";
}

function muteAmong(words: (string | undefined)[]): Line["mute"] {
  return words.some((it) => it?.endsWith(mutePending)) ? "pending" : words.some(Boolean) ? "muted" : undefined;
}

function feedOf(output: number, routes: Route[] = []) {
  const route = routes.find((each) => each.output <= output && output < each.output + each.channels);
  return route && `← ${route.stream} ${route.first_channel + output - route.output}`;
}

export class Axis {
  readonly lines: Line[] = [];
  /** For each member, its own line, or else that of the closed group which hides it. */
  private readonly homes = new Map<string, number>();

  constructor(members: Member[], isOpen: (key: string, depth: number) => boolean, noun: string) {
    for (const [group, inside] of groupBy(members, (member) => member.group)) {
      const open = isOpen(`zone ${group}`, 0);
      const mute = open ? undefined : muteAmong(inside.map((it) => it.muteOf?.(1, it.channels)));
      this.lines.push({ key: `zone ${group}`, label: `${group} (${inside.length})`, depth: 0, open, mute });
      for (const member of inside) {
        this.homes.set(member.name, this.lines.length - (open ? 0 : 1));
        if (open) this.add(member, isOpen(member.name, 1), noun);
      }
    }
  }

  private add({ name, channels, routes, labels, muteOf }: Member, open: boolean, noun: string) {
    this.lines.push({ key: name, label: name, depth: 1, name, open: channels > 1 ? open : undefined, mute: muteAmong([muteOf?.(1, channels)]) });
    for (let channel = 1; open && channels > 1 && channel <= channels; ++channel) {
      const words = [labels?.[channel - 1], feedOf(channel, routes)].filter(Boolean);
      const label = words.length > 0 ? [channel, ...words].join(" ") : `${noun} ${channel}`;
      this.lines.push({ key: `${name} ${channel}`, label, depth: 2, name, channel, mute: muteAmong([muteOf?.(channel, 1)]) });
    }
  }

  /** The lines on which a member's channel shows. */
  linesOf(name: string, channel: number): number[] {
    const home = this.homes.get(name);
    if (home === undefined) return [];
    return this.lines[home].depth === 1 && this.lines[home].open ? [home, home + channel] : [home];
  }

  indexOf = (key?: string) => this.lines.findIndex((line) => line.key === key);
}

export class Grid {
  private readonly cells = new Map<number, Set<Route>>();

  constructor(
    readonly rows: Axis,
    readonly columns: Axis,
    routes: Route[],
    /** False where video meets a loudspeaker, or audio a display. */
    readonly canMeet: (row: Line, column: Line) => boolean,
  ) {
    for (const route of routes) {
      for (let i = 0; i < route.channels; ++i) {
        for (const row of rows.linesOf(route.receiver, route.output + i)) {
          for (const column of columns.linesOf(route.stream, route.first_channel + i)) {
            const key = row * columns.lines.length + column;
            this.cells.set(key, (this.cells.get(key) ?? new Set<Route>()).add(route));
          }
        }
      }
    }
  }

  routesAt = (row: number, column: number) => this.cells.get(row * this.columns.lines.length + column);
}
