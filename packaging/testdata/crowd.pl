# Plays 130 stations of the ad hoc network on a simulated radio in monitor mode. Usage: perl crowd.pl INTERFACE_INDEX
use strict;
my ($packet_family, $raw) = (17, 3);
socket(my $air, $packet_family, $raw, 0) or die "socket: $!";
my $to = pack('S n i x12', $packet_family, 0, $ARGV[0]);
while (1) {
	for my $station (0 .. 129) {
		# A radiotap header, then a data frame to everyone, in the crews' BSSID, of a type that is kept for experiments.
		my $frame = pack('H16 H8 H12 H10 C H12 H4 H16 x24', '0000080000000000', '08000000', 'f' x 12, '0200000009', $station, '02636169726e', '0000', 'aaaa0300000088b5');
		send($air, $frame, 0, $to) or die "send: $!";
		select(undef, undef, undef, 0.02);
	}
}
