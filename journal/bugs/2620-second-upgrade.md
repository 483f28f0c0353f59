# 2620. A second upgrade serves the abandoned folder

## Who found it
An independent test: `operators/second_upgrade_serves_the_abandoned_folder`.

## How it showed
An operator tried 0.6.0, went back to 0.5.0 by a restore, and upgraded again. The live folder was refused, and the abandoned one started and sold a seat again.

## Cause
The list of copies that 0.5.0 keeps was read only while there was no list of the later kind.

## The fix
Every `Copies::open` reads both, and keeps a note of the old list as it last was. A takeover that the note lacks is believed, once.
Release 0.6.0 kept no note. Without one, the list that was written later is believed.

## The test
`each_takeover_after_going_back_to_release_0_5_is_believed_once` and `of_the_lists_of_releases_0_5_and_0_6_the_later_is_believed`.

## Wrong guesses
The two lists' contents seemed enough. They are not: `up --moved` under 0.6.0 after a takeover under 0.5.0 leaves the same two lists as the reverse order does.
