// The show's fixed shape, indexed for the views.
import { Device, Link, Network, Node, Show, Stream, Topology } from "./types";

/** The red and the blue switch that stand side by side. The two trees may differ, so either can be missing. */
export interface Rack {
  name: string;
  red?: string;
  blue?: string;
}

export interface Zone {
  name: string;
  racks: Rack[];
  hosts: Node[];
}

export function groupBy<T, Key>(items: Iterable<T>, keyOf: (item: T) => Key): Map<Key, T[]> {
  const groups = new Map<Key, T[]>();
  for (const item of items) {
    const key = keyOf(item);
    groups.get(key)?.push(item) ?? groups.set(key, [item]);
  }
  return groups;
}

export const kindOfOutput = ({ first_display, displays }: Device, output: number): Stream["kind"] =>
  first_display <= output && output < first_display + displays ? "video" : "audio";

/** Whether that output, or else any of the device's, takes that kind of stream. */
export const takes = (device: Device, { kind }: Stream, output?: number) =>
  (output ? [output] : [1, device.first_display, device.first_display + device.displays]).some(
    (each) => each <= device.outputs && kindOfOutput(device, each) === kind,
  );

const byName = <T extends { name: string }>(items: T[]) => new Map(items.map((item) => [item.name, item]));

export class Plant {
  readonly nodes: Map<string, Node>;
  readonly devices: Map<string, Device>;
  readonly streams: Map<string, Stream>;
  readonly zones: Zone[];
  private readonly above: Map<string, (Link & { index: number })[]>;
  private readonly networks = new Map<string, Network>();

  constructor(readonly show: Show, readonly topology: Topology) {
    this.nodes = byName(topology.nodes);
    this.devices = byName(show.devices);
    this.streams = byName(show.streams);
    this.above = groupBy(
      topology.links.map((link, index) => ({ ...link, index })),
      (link) => link.lower,
    );
    for (const link of topology.links) this.networks.set(link.upper, link.network).set(link.lower, link.network);
    const described = topology.nodes.filter((node) => !node.undescribed);
    this.zones = [...groupBy(described, (node) => this.zoneOf(node.name))].map(([name, nodes]) => ({
      name,
      racks: this.racksOf(nodes.filter((node) => node.role === "switch")),
      hosts: nodes.filter((node) => node.role !== "switch"),
    }));
  }

  zoneOf = (node: string) => this.nodes.get(node)?.zone || "site";

  /** The cable from a node towards the root of a network. */
  uplink = (node: string, network: Network) => this.above.get(node)?.find((link) => link.network === network);

  /** The names of all the cables from a node to the root. */
  wayUp(node: string, network: Network): string[] {
    const link = this.uplink(node, network);
    return link ? [link.name, ...this.wayUp(link.upper, network)] : [];
  }

  /** Of a switch. */
  networkOf = (node: string) => this.networks.get(node) ?? "red";

  racksOf(switches: Node[]): Rack[] {
    const rackOf = ({ name }: Node) => {
      const stem = name.replace(new RegExp(`-${this.networkOf(name)}$`), "");
      return this.nodes.get(stem)?.role === "switch" ? name : stem;
    };
    return [...groupBy(switches, rackOf)].map(([name, pair]) => ({
      name,
      ...Object.fromEntries(pair.map((node) => [this.networkOf(node.name), node.name])),
    }));
  }
}
