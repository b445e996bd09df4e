// Package stories holds scripted tests of the whole node in the simulator. Each
// tells one thing that happens to crews in the field, and ends with the checker.
package stories
