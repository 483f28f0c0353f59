"""An erasure that waited across the two edits that add a state is confirmed, and leaves that state as it is.

1. A request to forget a user waits for her confirmation, and then erases. It is sent under version 1. (Control: under version 3.)
2. As docs/edits.md says, one `becalm upgrade` declares the erasable state `photos`, and a second writes to it. The user stores a photo.
3. She confirms. The request is answered 200, and her entries get 410.

Expected: her photos get 410 too, or an upgrade is refused. docs/language.md, `erase`: "These are then gone for good: the key, in each
state that says `expires … at` that role."
"""

from _common import CONTROL, Rig, need, until, verdict

V1 = """
role Desk by who: Text, replicas 3
state entries at Desk: Set<Text> expires after 100 years at Desk ordered "only so that it can be erased"
state confirmed at Desk: Flag
request write(who: Text, text: Text) = POST "/diaries/{who}"
request view(who: Text) = GET "/diaries/{who}"
request confirm(who: Text) = PUT "/confirmations/{who}"
request forget(who: Text) = DELETE "/diaries/{who}"
write |> merge text into entries[who] |> reply {}
view |> read entries[who] as all |> reply so far { entries: all }
confirm |> merge true into confirmed[who] |> reply {}
forget
  |> once who at Desk[who] for 1 day
  |> read confirmed[who] as yes until yes
  |> erase Desk[who] within 12 seconds ordered "the end"
  |> reply { erased: true }
"""
V2 = V1 + 'state photos at Desk: Set<Text> expires after 100 years at Desk ordered "only so that it can be erased"\n'
V3 = (
    V2
    + """
request upload(who: Text, photo: Text) = POST "/photos/{who}"
request album(who: Text) = GET "/photos/{who}"
upload |> merge photo into photos[who] |> reply {}
album |> read photos[who] as all |> reply so far { photos: all }
"""
)


def case():
    with Rig(V1) as r:
        need(r.ask("POST", "/diaries/ann", {"text": "x"}) == {}, "the write failed")
        if not CONTROL:
            need(
                r.once("DELETE", "/diaries/ann")[0] == 504 and until(lambda: len(r.workflows().splitlines()) > 1, 20),
                "the request does not wait",
            )
        for name, program in (("v2.calm", V2), ("v3.calm", V3)):
            r.write(name, program)
            code, said = r.rollout("upgrade", "cluster.toml", name)
            print(said)
            if code:
                need("erase" in said, f"the upgrade failed: {said[-300:]}")
                return False, "the upgrade was refused"
        need(r.ask("POST", "/photos/ann", {"photo": "SECRET"}) == {}, "the upload failed")
        need(r.ask("PUT", "/confirmations/ann", {}) == {}, "the confirmation failed")
        need(
            r.ask("DELETE", "/diaries/ann", patience=90) == {"erased": True} and r.ask("GET", "/diaries/ann") == 410,
            "the erasure failed",
        )
        until(lambda: r.ask("GET", "/photos/ann") == 410, 15)
        album = r.ask("GET", "/photos/ann")
        need(album == 410 or "SECRET" in str(album), f"the album got {album}")
        return album != 410, f"after the erasure was confirmed, the entries get 410 and the photos get {album}"


verdict(case)
