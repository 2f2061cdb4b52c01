// Where each switch stands on the map: a row for each rack, and on either side of it a column in its network's tree.
import { groupBy, Plant, Rack } from "../../plant";
import { Network, networks, Node } from "../../types";

export interface Row extends Rack {
  hosts: Node[];
}

export interface Place {
  name: string;
  row: number;
  column: number;
  /** The line to the switches below it runs in its own column, over these rows. */
  top: number;
  bottom: number;
  parent?: Place;
}

export interface Layout {
  rows: Row[];
  places: Record<Network, Place[]>;
  columns: number;
}

const parentOf = (plant: Plant, node: string, network: Network) => plant.uplink(node, network)?.upper;

/** Each switch comes before those below it. */
function inTreeOrder(plant: Plant, network: Network): string[] {
  const switches = plant.topology.nodes.filter(({ name, role }) => role === "switch" && plant.networkOf(name) === network);
  const below = groupBy(switches, ({ name }) => parentOf(plant, name, network));
  const from = (parent?: string): string[] => (below.get(parent) ?? []).flatMap(({ name }) => [name, ...from(name)]);
  return from();
}

/** The trees may differ, so a switch moves further in until its line is clear of every other. */
function placesOf(plant: Plant, network: Network, rowOf: Map<string, number>): Place[] {
  const switches = inTreeOrder(plant, network);
  const below = groupBy(switches, (name) => parentOf(plant, name, network));
  const places = new Map<string | undefined, Place>();
  for (const name of switches) {
    const rows = [name, ...(below.get(name) ?? [])].map((each) => rowOf.get(each)!);
    const parent = places.get(parentOf(plant, name, network));
    const [top, bottom] = [Math.min(...rows), Math.max(...rows)];
    const beside = [...places.values()].filter((other) => other.top <= bottom && top <= other.bottom);
    let column = parent ? parent.column + 1 : 0;
    while (beside.some((other) => other.column === column)) column++;
    places.set(name, { name, row: rows[0], column, top, bottom, parent });
  }
  return [...places.values()];
}

export function layoutOf(plant: Plant): Layout {
  const hosts = groupBy(
    plant.topology.nodes.filter(({ role }) => role !== "switch"),
    ({ name }) => parentOf(plant, name, "red"),
  );
  const switches = networks.flatMap((network) => inTreeOrder(plant, network)).map((name) => plant.nodes.get(name)!);
  const rows = plant.racksOf(switches).map((rack) => ({ ...rack, hosts: hosts.get(rack.red ?? "") ?? [] }));
  const rowOf = new Map(rows.flatMap((row, index) => networks.map((network) => [row[network] ?? "", index] as const)));
  const [red, blue] = networks.map((network) => placesOf(plant, network, rowOf));
  return { rows, places: { red, blue }, columns: 1 + Math.max(...[...red, ...blue].map(({ column }) => column)) };
}
