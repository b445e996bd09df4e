#!/bin/bash
# Runs at each boot of a virtual machine with three simulated Wi-Fi radios. It sets ada up on wlan0 as the manual says,
# and gives the others to bob and to a crowd, in a namespace. It reboots once, and switches off after "ALL PASSED" or a failure.
set -eEu
export HOME=/root
cd
trap 'echo "FAILED at line $LINENO"; set +e; cairn status; bob cairn status; journalctl -b -n 60 -u "cairn*" --no-pager; systemctl poweroff -ff' ERR

eventually() {
	local began=$SECONDS
	until "$@" >/dev/null 2>&1; do
		((SECONDS < began + 120)) || return
		sleep 0.5
	done
	echo "  after $((SECONDS - began)) s: $*"
}
bob() { ip netns exec bob "$@"; }
says() { "${@:2}" | grep -F "$1"; }
is() { [[ $(systemctl show --value -p "$2" "$1") == "$3" ]]; }
joined() { says 'Joined IBSS 02:63:61:69:72:6e' iw dev wlan0 link; }
saves() { echo "$1" | cairn put "$1"; }
blames_no_interface() { [[ $(cairn status) == *neighbours* && $(cairn status) != *Interface* ]]; }
works() {
	eventually joined
	shares "$1"
}
shares() {
	eventually saves "$1"
	eventually says "$1" bob cairn get "ada/$1"
	echo "PASSED: $1"
}

# The kernel suspends every program and driver, and resumes them after 5 s. The emulated processor stays awake.
sleep_and_wake() {
	echo devices >/sys/power/pm_test
	echo mem >/sys/power/state
}

plug_in() {
	modprobe mac80211_hwsim radios=3
	udevadm settle
	iw phy "$(cat /sys/class/net/wlan2/phy80211/name)" set netns name bob
	iw phy "$(cat /sys/class/net/wlan1/phy80211/name)" set netns name bob
}
start_bob() {
	ip netns add bob
	bob ip link set lo up
	plug_in
	ip netns exec bob /usr/libexec/cairn/stay-joined wlan1 &
	bob_joins=$!
	bob cairn node --identity bob.id --data bob --interface wlan1 &
}

# A failed service must stay failed for several times its RestartSec.
stays_failed() {
	systemctl restart "$1" || :
	eventually is "$1" ActiveState failed
	sleep 6
	is "$1" ActiveState failed
	is "$1" ExecMainStatus "$2"
}

first_boot() {
	dpkg --install cairn.deb
	cairn incident new flood --out incident
	cairn enroll ada --incident incident --out ada.id
	cairn enroll bob --incident incident --out bob.id
	start_bob

	stays_failed cairn@wlan0 243
	install -D -m 600 ada.id /etc/cairn/identity
	printf 'CAIRN_FLAGS=--no-such-flag\nCAIRN_MHZ=6\n' >/etc/default/cairn
	stays_failed cairn@wlan0 2
	stays_failed cairn-radio@wlan0 2
	echo CAIRN_BIT_RATE=3000000 >/etc/default/cairn
	stays_failed cairn-radio@wlan0 2
	printf 'CAIRN_MHZ=5185\nCAIRN_BIT_RATE=6000000\n' >/etc/default/cairn
	stays_failed cairn-radio@wlan0 2
	echo "PASSED: wrong usage"

	printf 'CAIRN_FLAGS=--copy-budget 200MB\r\nCAIRN_BIT_RATE=5500000\r\n' >/etc/default/cairn
	ip link set wlan0 mtu 1000
	systemctl start cairn@wlan0
	eventually says 'MTU of 1000' cairn status
	systemctl enable --now cairn-radio@wlan0 cairn@wlan0
	works set-up
	says '5.5 Mbit/s' cairn status
	says unmanaged nmcli device show wlan0

	# Bug 1626: some drivers would send any other priority as voice.
	[[ $(ss -uanp --tos | grep '"cairn"' | grep -o 'tclass:0x1 class_id:[0-9a-fx]*') == 'tclass:0x1 class_id:0' ]]

	# Bug 1612. Any other packet would release a frame that the scan has held, so Linux itself must send none.
	echo 0 >/proc/sys/net/ipv6/conf/wlan0/router_solicitations
	ip link set wlan0 down
	works link-down
	head -c 250000 /dev/urandom | cairn put photo --queue >/dev/null 2>&1 &
	iw dev wlan0 scan >/dev/null
	works scan

	ip link set wlan0 state dormant
	eventually says wpa_supplicant cairn status
	ip link set wlan0 down
	works supplicant

	systemctl stop cairn-radio@wlan0
	sleep_and_wake
	eventually says 'in no ad hoc network' cairn status
	systemctl start cairn-radio@wlan0
	eventually joined
	sleep_and_wake
	works suspend

	rfkill block wlan
	eventually says 'flight mode' cairn status
	rfkill unblock wlan
	works flight-mode

	tc qdisc add dev wlan0 root netem loss 100%
	eventually says 'counts none as sent' cairn status
	tc qdisc delete dev wlan0 root
	works silent-drops

	systemctl kill --signal KILL cairn@wlan0
	works crash
	systemctl kill --signal ABRT cairn@wlan0
	eventually is cairn@wlan0 NRestarts 2
	works fatal-error

	iw dev wlan0 ibss leave
	iw dev wlan0 ibss join cairn 2412 fixed-freq 02:00:00:00:00:01
	works other-bssid

	# The service is restarted while its adapter is away, and fails.
	modprobe -r mac80211_hwsim
	eventually says 'is gone' cairn status
	mkdir -p /run/systemd/system/sys-subsystem-net-devices-wlan0.device.d
	printf '[Unit]\nJobRunningTimeoutSec=1\n' >/run/systemd/system/sys-subsystem-net-devices-wlan0.device.d/impatient.conf
	systemctl daemon-reload
	stays_failed cairn@wlan0 2
	plug_in
	works late-adapter

	dpkg --install cairn.deb
	works upgrade

	# NetworkManager would give the crowd's radio a Wi-Fi Direct device, beside which its frames may not arrive.
	printf '[device-crowd]\nmatch-device=interface-name:wlan2\nmanaged=0\n' >/etc/NetworkManager/conf.d/crowd.conf
	systemctl reboot
}

# Bug 1625.
in_a_crowd() {
	bob iw dev wlan2 set type monitor
	bob ip link set wlan2 up
	bob iw dev wlan2 set freq 2412
	ip netns exec bob perl crowd.pl "$(bob cat /sys/class/net/wlan2/ifindex)" &
	eventually says 'knows 128 stations' cairn status
	kill $!
	echo "PASSED: crowd"
}

# Both radios become an 802.11s mesh, and ada's is put under batman-adv and a bridge, as on a mesh router.
beneath_a_mesh() {
	local join='ip link set $0 down; iw dev $0 set type mp; ip link set $0 up; iw dev $0 mesh join mesh freq 2412 mcast-rate 2 mesh_fwding=$1'
	systemctl stop cairn-radio@wlan0
	kill "$bob_joins"
	bob sh -ec "$join" wlan1 0
	sh -ec "$join" wlan0 1
	ip link add bat0 up type batadv
	ip link set wlan0 master bat0
	ip link add lan up type bridge
	ip link set bat0 master lan
	cairn enroll cyd --incident incident --out cyd.id
	cairn node --identity cyd.id --data cyd --interface lan --listen 127.0.0.1:7450 &
	eventually says 'beneath it: --interface wlan0' cairn status --node http://127.0.0.1:7450
	kill $!
	eventually says 'Set mesh_fwding to 0' cairn status
	iw dev wlan0 set mesh_param mesh_fwding=0 mesh_max_peer_links=1
	eventually says 'Raise mesh_max_peer_links' cairn status
	iw dev wlan0 set mesh_param mesh_max_peer_links=32
	eventually blames_no_interface
	shares beneath-a-mesh
	systemctl start cairn-radio@wlan0
}

# The unit is made as docs/devices.md says.
serve_as_base() {
	dpkg --install cairn.deb
	systemctl disable --now cairn@wlan0
	echo CAIRN_FLAGS=--link-listen 127.0.0.1:7441 >/etc/default/cairn
	systemctl cat cairn@ | sed 's/--interface %I/--no-radio/; s/sys-subsystem-net-devices-%i.device//; s/ on %I//' > /etc/systemd/system/cairn-base.service
	systemctl enable --now cairn-base
	eventually says reboot cairn ls
	local before
	before=$(systemctl show --value -p MainPID cairn-base)
	dpkg --install cairn.deb
	[[ $(systemctl show --value -p MainPID cairn-base) != "$before" ]]
	eventually says reboot cairn ls
	dpkg --remove cairn
	is cairn-base ActiveState inactive
	echo "PASSED: base"
}

second_boot() {
	start_bob
	works reboot
	in_a_crowd
	beneath_a_mesh
	dpkg --remove cairn
	is cairn@wlan0 ActiveState inactive
	is cairn-radio@wlan0 ActiveState inactive
	serve_as_base
	echo "ALL PASSED"
	systemctl poweroff -ff
}

if [[ -d incident ]]; then second_boot; else first_boot; fi
