# Saying that a reply is a lower bound

`read contents[k] as c until c.ended |> reply { final_total: c.cents }` was accepted, and answered 0 and later 5. That kept
the guarantee, since 0 is a lower bound of 5. But nothing told the author or the client that it was only that.

| Option | |
| --- | --- |
| A type, such as `AtLeast<Int>` | Every operator would have to be lifted over it, to repeat what the growth analysis infers. |
| A mark on each growing field | Growth is found part by part, and through calls, so the parts are often not written in the reply. |
| A mark on the read | Most reads of a growing value are for a threshold or a merge, and no client sees them. |
| `reply at least …` | Wrong for a `Min`, which falls as it grows. |
| **`reply so far …`** | True of every lattice. Two words that cannot begin an expression, so nothing new is reserved. |

It is required exactly when the body grows, and is an error otherwise, as a needless `ordered` is. The JSON is unchanged.
OpenAPI gets `x-lower-bound` on that reply's schema and not on the response, since one status can have a final reply too,
as a read of a sealed key does. The seven examples needed it in seven places.

What it does not say is *which* fields grow. The checker knows, but the emitter is given only the program.
