# Ten times the fleet on separate machines

## Question

Does a rollout converge and pass all checks with 34,000 clones, 2 million syncs an hour, 30 million rows, capped disks and a killed leader? Does any host exceed half of its 16 GiB of memory, or fill its disk?

One machine cannot answer that. It has no cap on disk requests, its page cache holds every store, and its nodes share their cores with the load.
The smallest cluster that can has three nodes, six hosts, and four machines that simulate the other 33,796 clones on 994 stores.
