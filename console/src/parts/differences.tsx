// What a show file, a sheet or a backup would change.
import { number } from "../words";

export interface Difference {
  change: "add" | "remove" | "rename" | "change";
  kind: string;
  name: string;
  detail: string;
}

const mostRows = 2000;

export const Differences = ({ id, changes }: { id?: string; changes: Difference[] }) => (
  <table class="list wide" id={id}>
    {changes.slice(0, mostRows).map(({ change, kind, name, detail }) => (
      <tr>
        <td class={change === "remove" ? "strong" : ""}>{change}</td>
        <td class="dim">{kind}</td>
        <td class="strong">{name}</td>
        <td class="wraps">{detail}</td>
      </tr>
    ))}
    {changes.length > mostRows && (
      <tr>
        <td colSpan={4}>and {number(changes.length - mostRows)} more, which the command line lists</td>
      </tr>
    )}
  </table>
);
