# Where the time goes at full size

## The questions for other machines

1. **Why did `harbor`'s 640 processes miss 20.8% where the simulator misses 17.9?** They ran on four machines, with a lab that was 55 ms late. The same seed on one quiet machine of 32 cores tells the lab's share from the product's. The development machine is busy with other work, and has too little disk.
2. **Do 5,009 processes still collapse, once the lab keeps time, and what do they wait for?** They need about 160 cores and 400 GB. The simulator cannot say, since computing takes no time there and the collapse began with a slow base. The run is played before the changes, and again after them.
