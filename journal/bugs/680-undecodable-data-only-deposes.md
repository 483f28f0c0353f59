# 680. Stored data that did not decode only deposed its leader

## How it showed
By reading. Once panics in leaders were contained, the group elected one leader after another and no node stopped. The tests missed it, since scripted nodes contain no panic unless they are told to.

## Cause
Every panic under a leader was contained. That included one inside the cache, the caller or the outbox, which outlive the leader and could be left half changed. No wrong answer from that was shown.

## Fix
A panic that passes a `FatalOnPanic` is never contained. One is in `undecodable`, in the cache's load of a key, in `Outbox::send`, and where the caller begins, hurries or cancels an RPC. A leader does not write the log. The places for calls have no guard: a panic there could miscount them, but could send nothing.

## What it cost
A test of one flag in each of those functions. Speed was not measured.

## Test
The three tests of locks and journals in `undecodable.rs`, whose nodes now contain panics as real ones do.
