// Asks before a change that is hard to take back. It comes into sight, and the keyboard starts on Cancel.
import { useLayoutEffect, useRef } from "preact/hooks";

interface Props {
  question: string;
  verb: string;
  onConfirm: () => void;
  onClose: () => void;
}

export function Confirmation({ question, verb, onConfirm, onClose }: Props) {
  const box = useRef<HTMLDivElement>(null);
  const asker = useRef<Element | null>(null);
  useLayoutEffect(() => {
    asker.current = document.activeElement;
    box.current!.querySelector("button")!.focus({ preventScroll: true });
    box.current!.scrollIntoView({ block: "nearest" });
  }, [question]);
  const cancel = () => ((asker.current as HTMLElement | null)?.focus(), onClose());
  return (
    <div
      class="confirmation"
      role="alertdialog"
      aria-label={question}
      ref={box}
      onKeyDown={(event) => event.key === "Escape" && cancel()}
    >
      <p>{question}</p>
      <button onClick={cancel}>Cancel</button>
      <button class="primary" onClick={() => (onClose(), onConfirm())}>
        {verb} now
      </button>
    </div>
  );
}
