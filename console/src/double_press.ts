// Makes a double click, a double tap or a held Enter count once. After a press the buttons move or change their
// meaning, so the second half of it would confirm a deletion, or unpatch the next route.
export const doublePressMs = 700;
const samePlacePx = 24;

export function ignoreDoublePresses() {
  let last: MouseEvent | null = null;
  const ignore = (event: Event) => (event.preventDefault(), event.stopPropagation());
  const isRepeat = ({ timeStamp, x, y }: MouseEvent) =>
    last && timeStamp - last.timeStamp < doublePressMs && Math.hypot(x - last.x, y - last.y) < samePlacePx;
  const onClick = (event: MouseEvent) => {
    if (event.detail === 0) return; // by keyboard, which has no place
    if (isRepeat(event)) return (last = event), ignore(event);
    last = (event.target as Element).closest("button:not([aria-pressed], #zones), #outputs button") && event;
  };
  addEventListener("click", onClick, { capture: true });
  addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && ignore(event), { capture: true });
}
