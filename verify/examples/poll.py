"""A retry counts once, a threshold is passed only when it is reached, and a result counts just its roll."""

from collections import Counter

from program import EXAMPLES, Program
from record import maybe, sure, total

LIMIT = 5000


class Poll(Program):
    source = EXAMPLES / "poll/poll.calm"
    routes = {"vote": ("POST /polls/{poll}/votes", 200, 409), "pledge": ("POST /polls/{poll}/pledges", 200, 409),
              "progress": ("GET /polls/{poll}", 200), "quorum": ("GET /polls/{poll}/quorum?voters={n}", 200),
              "funded": ("GET /polls/{poll}/funded?cents={n}", 200), "result": ("POST /polls/{poll}/result", 200, 409)}
    writes, waits = ("vote", "pledge"), ("quorum", "funded", "result")
    lies = {"progress": "ballots", "result": "winners"}

    def request(self):
        between, poll = self.rng.randint, self.recent("p", 4, 6)
        voter = between(0, 10**6 if poll == "phot" else 60)
        op = self.kind(vote=40, pledge=25, progress=32, quorum=1, funded=1, result=1)
        return op, {"poll": poll, **{
            "vote": {"voter": f"v{voter}", "choice": f"c{(voter + self.chance(0.04)) % 3}"},
            "pledge": {"id": self.fresh(), "cents": between(1, 1000)},
            "quorum": {"n": between(1, 45)},
            "funded": {"n": between(1, 20000)},
            "result": {"roll": [f"v{between(0, 60)}" for _ in range(3)]}}.get(op, {})}

    def large_key(self):
        return [[("vote", {"poll": "large", "voter": f"{n:064}", "choice": "c" * 64}) for n in range(8000)],
                [("pledge", {"poll": "large", "id": f"{n:064}", "cents": 1000}) for n in range(8000)]]

    def state(self, record):
        return record.facts("vote", "poll", "voter", "choice"), record.facts("pledge", "poll", "id", "cents")

    def last_requests(self, record):
        ballots, pledges = self.state(record)
        for poll in record.values_of("poll"):
            yield "progress", {"poll": poll}
            if voters := sorted({voter for voter, _ in sure(ballots[poll])}):
                yield "quorum", {"poll": poll, "n": min(len(voters), LIMIT)}
                yield "result", {"poll": poll, "roll": self.rng.sample(voters, min(5, len(voters)))}
            if cents := total(sure(pledges[poll])):
                yield "funded", {"poll": poll, "n": cents}

    def check(self, record):
        ballots, pledges = self.state(record)
        for op in self.writes:
            record.full_only_past(LIMIT, op, "poll")
        record.grows("progress", "poll", lambda reply: reply["ballots"], ballots, len)
        record.grows("progress", "poll", lambda reply: reply["pledged_cents"], pledges, total)
        for a in record.successes("quorum"):
            record.need(len(dict(maybe(ballots[a.args["poll"]], a.t1))) >= a.args["n"], "a threshold was passed early", a)
        for a in record.successes("funded"):
            record.need(total(maybe(pledges[a.args["poll"]], a.t1)) >= a.args["n"], "a threshold was passed early", a)
        for a in record.by_op["result"]:
            self.check_result(record, a, ballots[a.args["poll"]])

    def check_result(self, record, a, ballots):
        roll = set(a.args["roll"])
        cast, may = ([ballot for ballot in some if ballot[0] in roll] for some in (sure(ballots, a.t0), maybe(ballots, a.t1)))
        if a.status == 409:
            record.need(len(may) > len(dict(may)), "a conflict with nobody who voted twice", a)
        if a.status != 200:
            return
        counts, least, most = Counter(a.reply["counts"]), *(Counter(choice for _, choice in some) for some in (cast, may))
        record.need(len(cast) == len(dict(cast)), "a result although someone had voted twice", a)
        record.need(len(dict(may)) == counts.total() == len(roll) and least <= counts <= most, "a wrong count", a)
        record.need(a.reply["winners"] == sorted(choice for choice in counts if counts[choice] == max(counts.values())), "wrong winners", a)
