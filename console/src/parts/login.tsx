// Asks for a token, and keeps it only if the controller knows it.
import { useState } from "preact/hooks";
import { ask, Refusal, token } from "../api";
import { Caller } from "../types";
import { State } from "./marks";

export function Login({ why, onEnter }: { why: string; onEnter: () => void }) {
  const [trouble, setTrouble] = useState(why);
  const enter = async (event: Event) => {
    event.preventDefault();
    const typed = String(new FormData(event.target as HTMLFormElement).get("token")).trim();
    // A browser will not send such a header at all.
    const stray = typed.match(/[^\0-\xff]/u);
    if (stray) return setTrouble(`A token has no ${stray[0]} in it. Paste it without any quotation marks.`);
    token.set(typed);
    try {
      if ((await ask<{ you: Caller }>("")).you.role !== "stranger") return onEnter();
      setTrouble("This controller does not know that token.");
    } catch (error) {
      const isLimited = error instanceof Refusal && error.status === 429;
      setTrouble(isLimited ? "Too many tries. Wait ten seconds." : "The controller did not answer.");
    }
    token.forget();
  };
  return (
    <form class="login card" onSubmit={enter}>
      <h1>
        <img src="/icon.svg" alt="" />
        Corvane
      </h1>
      <label>
        Token
        <input name="token" type="password" autoComplete="current-password" autofocus required />
      </label>
      <button class="primary">Log in</button>
      <p role="alert">{trouble && <State tone="failing">{trouble}</State>}</p>
    </form>
  );
}
