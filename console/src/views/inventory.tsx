// Every box's build, addresses and sound card. They are fetched only while the list is open.
import { useState } from "preact/hooks";
import { usePoll } from "../api";
import { lasted } from "../words";

const columns = ["box", "build", "red", "blue", "card"] as const;
type Box = Record<typeof columns[number], string | null> & { name: string; heard_ms_ago: number | null };

const absence = (ms: number | null) => (ms === null ? "never heard" : ms > 2000 && `not heard for ${lasted(ms / 1000)}`);

function Table() {
  const boxes = usePoll<{ boxes: Box[] }>("/inventory", 3000).value?.boxes;
  return (
    <table class="list wide" id="inventory">
      <tr>
        {["Node", "Box", "Build", "Red", "Blue", "Card", ""].map((heading) => (
          <th>{heading}</th>
        ))}
      </tr>
      {boxes?.map((box) => (
        <tr key={box.name}>
          <td class="strong">{box.name}</td>
          {columns.map((column) => (
            <td data-heading={column}>{box[column] ?? "–"}</td>
          ))}
          <td class="dim">{absence(box.heard_ms_ago)}</td>
        </tr>
      ))}
    </table>
  );
}

export function Inventory() {
  const [isOpen, setOpen] = useState(false);
  return (
    <details class="inventory" onToggle={(event) => setOpen((event.currentTarget as HTMLDetailsElement).open)}>
      <summary>Builds, addresses and cards</summary>
      {isOpen && <Table />}
    </details>
  );
}
