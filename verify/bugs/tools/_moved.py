"""Two versions: the first has a workflow that waits and then merges into `notes`, which is stored by the other tier."""

FIRST = """role Book by account: Text, replicas 3
role Desk by account: Text, replicas 3
state notes at Book: Set<Text>
state copies at Book: Set<Text>
state back at Book: Flag
request lend(account: Text) = PUT "/loans/{account}"
request bring(account: Text) = PUT "/returns/{account}"
request copy(account: Text, value: Set<Text>) = PUT "/copies/{account}"
lend
  |> once account at Desk[account]
  |> merge "lent" into notes[account]
  |> early reply {}
  |> wait 1 day unless back[account] ordered "a race" else => done
  |> merge "late" into notes[account]
  |> done
bring |> merge true into back[account] |> reply {}
copy |> merge it into copies[account] for it in value |> reply {}
"""
EDITED = FIRST.replace("1 day", "2 days")
