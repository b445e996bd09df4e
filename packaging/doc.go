// Package packaging holds the release script and the systemd unit, and a test that installs what the script builds.
package packaging
