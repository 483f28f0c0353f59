# Answers in fewer bytes

## The problem
A `once` keeps its answer as JSON text, on every replica, for months. A checkout's took 360 to 520 bytes. It also crossed the network twice, and was written to three logs.
A repeat must get the very same bytes, whatever has been edited since.

## The options
These sizes are estimated by hand, for an order of three lines that has 445 bytes of text.

| | Bytes | Why not |
| --- | --- | --- |
| The typed value | 240 | Every later version needs every earlier type. A UUID still takes 37 bytes. |
| The values, and a template that the group stores once | 130 | Half a snapshot or a recut could part an answer from its template. The keys of a map would make templates of users' text, which never expire. |
| A pointer to the sealed key, whose note is the same order | 40 | That key is in another role, with another lifetime, and few answers are a seal's note. |
| **The text's tokens, packed** | 200 | Chosen |

## The design
`stored/packed.rs` drops commas and colons, and spells each field's name once. A word takes six bits a letter, a UUID 16 bytes, and a number a varint.
Text that it would not give back exactly is stored as it was, and so is text that would not shrink. Nothing outside `stored/answer.rs` sees the packed form.

## What it gained
In a cluster in one thread, with three lines in each order, an answer is 225 bytes shorter. So a checkout logs 6,377 bytes where it logged 7,053, and sends 5,654 where it sent 6,105.
[Its CPU did not change](lean-checkout.md#the-second-round).

## What is left
The answer's key still has both UUIDs as text, in 85 bytes. The sealed cart still has each line twice, as a fact and in its note. Answers that are stored already stay as they are.
