// Package layout holds the tests that keep the project's shape: which packages may import
// which, what the node's logic may not touch, and that every package and page is described.
package layout
