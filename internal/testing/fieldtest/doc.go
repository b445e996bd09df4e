// Package fieldtest tries the cairn binary on real network interfaces, in
// network namespaces of its own, and against gpsd and Prometheus. Its tests
// run only as root and with CAIRN_LONG=1.
package fieldtest
