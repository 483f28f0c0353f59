"""One waiting workflow that has merged into a state which was retired since makes its leader panic for ever. The whole shard then gives 503.

Steps: a workflow merges into `drafts`, answers early, and waits for an approval. An edit retires `drafts`. It is built in a clean folder, as in CI,
so the build does not carry the workflow's version. Restart the nodes on it, and read the titles of other documents.
Expected: that workflow awaits its version, and the other keys are served. It would do too if the nodes refused the build, and the old one still ran.
Promise: docs/edits.md, "To remove a state … put a `retired` line in its place"; docs/operations/workflows.md, "any number can wait without keeping others out".
--control: `drafts` stays declared, and unused. The workflow awaits its version there too."""

import time

from _common import CONTROL, Cluster, main, need

V1 = """role Desk by doc: Text, replicas 3
state drafts at Desk: Set<Text>
state approved at Desk: Flag
state title at Desk: Ordered<Option<Text>> = none
request name(doc: Text, text: Text) = PUT "/docs/{doc}"
request view(doc: Text) = GET "/docs/{doc}"
request submit(doc: Text) = PUT "/docs/{doc}/submission"
request approve(doc: Text) = PUT "/docs/{doc}/approval"
name |> once text at Desk[doc] |> last text into title[doc] as now ordered "the last one wins" |> reply {}
view |> read title[doc] as now ordered "it may change" |> reply now
approve |> merge true into approved[doc] |> reply {}
submit
  |> once doc at Desk[doc]
  |> merge "submitted" into drafts[doc]
  |> early reply 202 {}
  |> read approved[doc] as yes until yes
  |> done
"""
V2 = V1.replace('  |> merge "submitted" into drafts[doc]\n', "")
if not CONTROL:
    V2 = V2.replace("state drafts at Desk: Set<Text>", "retired state drafts")


def test():
    with Cluster(V1) as rig:

        def served():
            return sum(rig.send("GET", f"/docs/d{n}", patience=2) == (200, "kept") for n in range(10))

        for n in range(10):
            need(rig.send("PUT", f"/docs/d{n}", {"text": "kept"})[0] == 200, "a title was not stored")
        need(rig.send("PUT", "/docs/waiting/submission", {})[0] == 202, "the submission failed")
        time.sleep(5)
        rig.build("v2", V2)
        rig.restart_all("v2")
        rig.ready(15)
        time.sleep(10)
        count, panics = served(), sum(rig.read(f"{n}.log").count("panicked at") for n in rig.nodes)
        rig.run("status cluster.toml")
        if (refusals := rig.exits()) and not panics and not CONTROL:
            rig.restart_all("v1")
            need(rig.ready() and served() == 10, "the old build does not serve")
            return False, f"the nodes refuse the build: {refusals}"
        return (
            panics or count < 10,
            f"after the edit, {count} of 10 other keys are served, and the logs have {panics} panics",
        )


main(test)
