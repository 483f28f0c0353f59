"""Folders of `becalm up` on one computer, each with its own addresses."""

import re

from _fleet import HTTP_PORT, NET, PADS, PORT, last, need, say, until


class Ups:
    def __init__(self, fleet):
        self.fleet, self.running = fleet, {}
        (fleet.op / "pads.calm").write_text(PADS)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop(*self.running)

    def tries(self, folder, machine, *more):
        """Whether the folder has started, and what `up` said."""
        where = "--dir", folder, "--host", f"{NET}.{machine}", "--listen", f"{NET}.{machine}:{HTTP_PORT}"
        where += "--first-port", PORT
        it = self.fleet.begin("up", "pads.calm", *where, "--quiet-seconds", 1, *more)
        until(lambda: "Try:" in it.said() or it.poll() is not None, 900)
        if it.poll() is None:
            self.running[folder] = it
        say("up", folder, *more, "->", "runs" if folder in self.running else last(it.said()))
        return folder in self.running, it.said()

    def up(self, *words):
        has_started, said = self.tries(*words)
        need(has_started, said[-600:])

    def stop(self, *folders):
        for folder in folders:
            it = self.running.pop(folder)
            it.terminate()
            it.wait()

    def back_up(self):
        self.up("old", 1)
        self.fleet.fill()
        self.fleet.must("backup", "old", "--to", "place")
        self.stop("old")

    def restore(self, folder, machine):
        self.fleet.must("restore", "folder", "--from", "place", "--dir", folder)
        self.up(folder, machine)

    def resume(self, folder):
        """Reconciles and resumes with no waiver. Gives the refusal, if there is one."""
        code, said = self.fleet.run("reconcile", "calls", folder)
        if not code:
            (self.fleet.op / "erased.csv").write_text("pad\nnobody\n")
            self.fleet.must("reconcile", "erase", folder, "Pad", "erased.csv")
            listed = self.fleet.must("reconcile", "list", folder)
            code, said = self.fleet.run(*re.search(r"becalm (resume .*)", listed)[1].split())
        say("resume", folder, "->", code, last(said))
        return said if code else None

    def writes(self, *machines):
        return [self.fleet.ask(m, "POST", "/pads/p0", {"note": f"at {m}"})[0] for m in machines]

    def statuses(self):
        return {folder: self.fleet.run("status", folder, "--wait", 5)[0] for folder in self.running}
