# Growing under load

## The questions for real machines
On one machine, every replica shares a disk and its cores with the copying, and other work keeps both busy. So only real machines can say:

1. How long do requests wait at a switch and at a move, with 10 million carts, real disks and 70% of the passing rate?
2. Do 3 machines of 8 cores grow to 12 within 10 minutes, with a power cut in mid-move?
3. Does the grown cluster pass 90% of the rate of one that was founded on those 12?
