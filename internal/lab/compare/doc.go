// Package compare simulates several policies on the same scenarios, side by
// side within the machine's memory, and tabulates the results.
//
// # From the command line
//
// It runs every policy on every seed, at every combination of the swept flags.
//
//	cairn lab compare small --policies cairn,dcg,dcg+plain --seeds 3 --sweep range=100,150 --out runs/sweep
//
// It writes comparison.json, comparison.html and each run's folder. A policy's gain is how many points less it misses
// than the first one listed, taken seed by seed, and ± gives Student's 95% interval. The winner keeps its promises,
// and its interval against each other policy lies wholly above 0. Two seeds seldom show that; five give a seventh of
// the margin.
package compare
