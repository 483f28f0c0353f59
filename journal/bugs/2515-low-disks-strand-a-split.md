# 2515. Disks that become nearly full at a split's switch stop its shard

## Who found it
An independent reading of the code.

## How it showed
It was not seen on a cluster. The copy for a split doubles a shard's size, on all of its machines at once. If that took their disks below the margin between the last copy and the switch, the retired sources could pin no last image. So no heir was finished, and the shard served nothing until an operator made room.

## Cause
A node gives up its images when space is low, so that it can finish its own writes. That was also so for a retired node, which has none to finish.

## The fix
A retired node pins and keeps images however low space is. The heirs then take the room that their draft had, and the sources are deleted.

## The test
`a_retired_node_pins_and_keeps_an_image_although_space_is_low`, in `crashes/images.rs`, tests the disk's part. No test fills the disks of real processes at that moment.
