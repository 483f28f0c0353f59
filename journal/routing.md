# Routing by key: cells, HAProxy and the generator

## The problem
When every gateway talks to every shard, packets empty as the cluster grows: [600 machines](real-machines.md) did what one large one does. A request should arrive where its key is.
Three things must agree for that: which key a route has, which gateways are beside it, and whoever chooses the gateway.

Every figure here is from a virtual machine of 32 cores with a load average of 80 or more from other work. CPU times are therefore high, and no passing rate of the service was measured.

## A route's key
A gateway runs a flow up to its `once`, so only those steps count. The key with the most of them on the main line wins, then that with the most in arms, and then the first.
A key counts if a balancer can work it out from the path. At first that meant a parameter, or a record of them. The auction showed that programs join keys as texts, so a key became a list of pieces.
Of the examples' routes only the auction's `wins` has no key, since half of it is in the query and has a default.

## Cells are derived
| Option | |
| --- | --- |
| Store cells in the cluster file and the map | Every move, split and replacement would have to keep them right, and older clusters have none. |
| **Derive them: the gateways on the machines of a shard's replicas** | Chosen. Nothing can be stale but a balancer's copy. |

Two cases needed more.

- A machine with several gateways and shards splits both into as many equal sets as their greatest common divisor, so that a gateway talks to few shards. Any finer split would give gateways unequal loads. Its gain has not been measured.
- In a cluster with two gateways, one might happen to be beside a replica, and would get all of that shard's requests. So a tier is routed by machine only if all of its machines serve HTTP.

## HAProxy
| Question | Chosen | Instead of |
| --- | --- | --- |
| How to change it | A reload, with `idle-close-on-response` | Its runtime API, which cannot add a backend or a rule. That would need reloads too, and so be a second path. |
| Partition to cell | A map with a line for each partition, which is a tree | A rule for each shard, or `map_int`, which are searched in order. |
| An operator's own settings | Only marked lines are written again | An option for each setting. |
| When to leave a cell | When all of it fails `/ready` | On a refused connection. An overloaded gateway refuses connections, and spilling then would bring all-to-all traffic back at the worst time. |

After a reload, the old process answers each idle connection's next request, up to 30 s later. A small cluster shrank by a whole cell in a few seconds, so that process sends its requests to any gateway, and tries them all.

Of six reloads 10 ms apart, the last was lost, which would leave a stale map until the next change. So a reload within 10 s of another is repeated 10 s later.

HAProxy has no converter for our encoding of an `Int`. Four rules spell it in hexadecimal. Negative numbers would need as many again, and are left to go astray.

**A wrong belief.** The manual said that a partition is the hash modulo 16,384. It is bits 18 to 31. The tests therefore compare HAProxy and the generator with the runtime's own `Layout`.

**What is left.** Under `becalm up --fronts` at 500 requests a second, 350 attempts got 503 in a split and 55 in a merge, because the heirs listen elsewhere and HAProxy learns of them only after the commit.
With gateways, three machines twice grew to six and shrank to the three new ones. No attempt through HAProxy failed. One of the routing generator's was lost, probably because the old machines lost power while they drained.

### What HAProxy costs
HAProxy 2.6 had one thread, and spoke HTTP/1.1 on both sides, in front of six gateways in two cells. The standard traffic ran at 15,000 requests a second for 8 s, alternately with and without the routing rules.
The figures are its CPU time in µs, divided by all the requests that it carried.

| | User | System | Both |
| --- | --- | --- | --- |
| Routed by key | 25.3, 23.0, 27.1 | 20.8, 23.1, 26.5 | 46, 46, 54 |
| To any gateway | 22.0, 19.4, 19.5 | 27.0, 25.8, 25.0 | 49, 45, 45 |

The rules cost 3 to 8 µs of user time. At these figures, 2,000,000 requests a second would need about 100 cores of HAProxy, which a result with routing clients leaves out.

## The generator
With `--routes` it chooses as HAProxy does: the cell's gateway with the fewest open requests. It has no health checks, so a gateway that has been silent for a second gets one request at a time until it answers.

If every thread sent to every gateway, 32 threads and 90 gateways would share 2,000,000 requests a second among 2,880 connections, and no two requests would travel together.
So each thread takes only the carts in one run of hashes, as a balancer of a second tier would. The traffic as a whole is the same. Requests for items still go everywhere.

| For each request, in µs; one run each, at 30,000 a second on one thread | The traffic's thread | With the final reads and the check |
| --- | --- | --- |
| HTTP/1.1 | 17.9 | 26.9 |
| HTTP/2, with the `h2` crate | 9.9 | 14.8 |
| **HTTP/2, with frames of its own** | 5.8 | 9.5 |
| The same, with `--write-every 1000` | 5.8 | 9.3 |

We had guessed that dropping `h2` would leave a third. What is left is flat. The new client, like HAProxy, does not use Huffman's code, which also spares the gateway some work,
so results over HTTP/2 compare only if one generator gave them. Its tests run against the server of `h2`.
A link counts as no busier until it has been written to, so the requests of one turn leave in one packet. `--write-every` lengthens that turn. It gained no CPU on loopback, and its effect on packets was not measured.

No cluster on that machine could take the generator's full rate, so it ran against a throwaway server that kept carts in memory and rejected every checkout. It had six threads, 36 connections and 2 million carts.

| | First run | Second run |
| --- | --- | --- |
| `fill`, in writes a second | 1,370,000 | 1,490,000 |
| Answered, of 400,000 a second for 20 s | 399,887 | 399,889 |
| Its own lag, at p99 | 322 ms; the load average passed 400 during the run | 5 ms |
| CPU for each request, with the check of 12 million attempts | 6.0 µs | 5.9 µs |
| The most memory | 1.8 GB | 1.9 GB |

The provider cost 32 µs a call before, and 33 after its ledger went from 256 tables to 16,384, under `wrk` with 8,000 connections. Half is the kernel's. So 60,000 calls a second need two cores.
The tables were split so that none grows by tens of thousands of entries while a call waits. Those stalls were reasoned, and not measured.
What limits one provider is open files: 60,000 calls a second are 36,000 at once. Several providers need no shared ledger, since a workflow keeps the address with which it began.
