"""Copies of Quillmart with small edits."""

from pathlib import Path

QUILLMART = Path(__file__).resolve().parents[2] / "examples/quillmart/quillmart.calm"
RETRY_FOR = 30  # Seconds, in the copy that is run under wrong clocks.
MARGIN = 5  # For how much longer the provider then remembers a key.

SHORT_RETRY = {"retry for 23 hours": f"retry for {RETRY_FOR} seconds"}
IDLE_LIFETIME, ANSWER_LIFETIME, SEALED_LIFETIME = 6, 11, 16  # Seconds, in the copy whose data expires within a run.
SHORT_LIFETIMES = {"after 30 days": f"after {IDLE_LIFETIME} seconds", "for 90 days": f"for {ANSWER_LIFETIME} seconds",
                   "for 7 years": f"for {SEALED_LIFETIME} seconds"}
# Its calls and its rejections say that they are of the second edition. It has the same fingerprint.
SECOND_EDITION = {
    "confirm: true, description": "confirm: true, edition: 2, description",
    'reason: Text } = { status: "rejected", id, reason }':
        'reason: Text, edition: Int } = { status: "rejected", id, reason, edition: 2 }',
}
# It pays in a second way when an operator says that the first has lapsed, and it waits for prices for as long as it takes.
MORE_FOR_OPERATORS = {
    "  answer 402 declined:": '  answer 410 lapsed: { error: { type: Text } } if it.error.type == "lapsed"\n    when in doubt counts "the provider saves it"\n  answer 402 declined:',
    "  |> let order = ": """       else lapsed => call charge(total_cents, "pm_wallet", "{cart}/{id}") as second
         else declined, unfinished, lapsed => release stock, items |> reply rejected(id, "payment_declined")
         |> let paid = { status: "confirmed", id, lines, total_cents, charge_id: second.id }
         |> commit stock, items with paid
         |> reply paid
  |> let order = """,
    'may not apply"\n       else unavailable => release items |> reply rejected(id, "unavailable")': 'may not apply"',
}


def with_five_replicas(source, folder):
    folder.mkdir()
    (folder / "five.calm").write_text(source.read_text().replace("replicas 3", "replicas 5"))
    return folder / "five.calm"


def edited(source, edits, folder):
    text = source.read_text()
    for old, new in edits.items():
        if text.count(old) != 1:
            raise SystemExit(f"cannot edit {source}: it should have `{old}` once")
        text = text.replace(old, new)
    folder.mkdir()
    (folder / source.name).write_text(text)
    return folder / source.name
