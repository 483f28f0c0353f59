# Cells

## The questions for real machines
On loopback a packet is cheap, and routing by key saved no CPU that we could see. So only real machines can say:

1. On three machines of eight cores, which is cheapest: a hub on each machine, a coordinator on each machine, both, or neither?
2. Do twelve machines keep 80% of three machines' rate for each core, and how much of that needs routing by key?
3. Do thirty carry 2,000,000 requests a second, and a flash sale, with every role in one tier?
