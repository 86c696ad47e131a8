Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# One late node delayed every store by 400 ms

Found by an independent tester (a model). While one node answered 200 ms late, each store of a tenant with a maximum age took 400 ms on the healthy nodes.

**Cause.** The timeout of 250 ms applied to each round of age inquiries, and a key that is reserved during a round waits for two.

**Fix.** The timeout counts from the key's reservation. After it has passed once, commits wait for that peer again only when a round takes under 125 ms.
The tester's stores then took 11 ms, against 9 ms without a maximum age.

**Test.** The tests of `Responsiveness` in `age_inquirer.rs`.

**Cost.** The answers of a peer that stays between 125 and 250 ms raise the age just after the commit instead of before it.
