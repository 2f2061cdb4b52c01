// Cuts the locked outputs out of an Undo's edits, since one of them would have the whole request refused.
import { Output, Outputs } from "../../types";

export interface Edit extends Outputs {
  action: string;
  first_channel?: number;
  backup_first_channel?: number;
}

function partOf(edit: Edit, output: number, channels: number): Edit {
  const moved = (channel?: number) => channel && channel + output - edit.output;
  return { ...edit, output, channels, first_channel: moved(edit.first_channel), backup_first_channel: moved(edit.backup_first_channel) };
}

export function sparingLocks(edits: Edit[], locked: Output[]): Edit[] {
  return edits.flatMap((edit) => {
    const end = edit.output + edit.channels;
    const holes = locked.filter((it) => it.receiver === edit.receiver && edit.output <= it.output && it.output < end);
    const edges = [edit.output - 1, ...holes.map(({ output }) => output), end];
    return edges.slice(1).flatMap((edge, index) => (edge > edges[index] + 1 ? partOf(edit, edges[index] + 1, edge - edges[index] - 1) : []));
  });
}
