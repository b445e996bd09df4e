#!/bin/sh
# Builds a release archive, a .deb and OpenWrt's packages for each platform, into dist or the folder given.
# The same commit and Go version give the same bytes. Needs Go, git, GNU tar and dpkg-deb.
set -eu
umask 022

root=$(cd "$(dirname "$0")/.." && pwd)
out=$(realpath -m "${1:-$root/dist}")
mkdir -p "$out"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$root"
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH CGO_ENABLED=0 GOOS=linux

# The licences of the code that is linked in ask to be passed on with it.
licences() {
	{
		echo "go $(go env GOROOT)"
		go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/cairn | LC_ALL=C sort -u
	} | while read -r module folder; do
		for file in "$folder"/LICENSE* "$folder"/COPYING* "$folder"/NOTICE*; do
			if [ -f "$file" ]; then
				printf '\n===== %s =====\n\n' "$module"
				cat "$file"
			fi
		done
	done
}

manual() {
	mkdir -p "$1"
	git ls-files -z README.md CHANGELOG.md docs blackbox/README.md journal | xargs -0 cp --parents --no-preserve=mode -t "$1"
	GOARCH=$arch licences >"$1/third-party-licences.txt"
}

# pack ARCHIVE FOLDER NAME...
pack() {
	packed=$1
	shift
	tar --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" -czf "$packed" -C "$@"
}

archive() {
	name=cairn_${version}_linux_$arch
	install -D "$program" "$work/$name/cairn"
	install -D -m 644 -t "$work/$name/packaging" packaging/*.service packaging/cairn.1
	install -t "$work/$name/packaging" packaging/stay-joined
	manual "$work/$name"
	pack "$out/$name.tar.gz" "$work" "$name"
}

debian_changelog() {
	printf 'cairn (%s) unstable; urgency=medium\n\n  * CHANGELOG.md has the changes and the upgrade steps.\n\n -- %s  %s\n' \
		"$debian_version" "$(sed -n 's/^Maintainer: //p' packaging/deb/control)" "$(date -Rud "@$SOURCE_DATE_EPOCH")"
}

deb() {
	tree=$work/deb-$arch
	install -D "$program" "$tree/usr/bin/cairn"
	install -D -t "$tree/usr/libexec/cairn" packaging/stay-joined
	install -D -m 644 -t "$tree/usr/lib/systemd/system" packaging/*.service
	install -D -m 644 packaging/deb/lintian-overrides "$tree/usr/share/lintian/overrides/cairn"
	gzip -9n <packaging/cairn.1 | install -D -m 644 /dev/stdin "$tree/usr/share/man/man1/cairn.1.gz"
	manual "$tree/usr/share/doc/cairn"
	install -m 644 -t "$tree/usr/share/doc/cairn" packaging/deb/copyright
	debian_changelog | gzip -9n >"$tree/usr/share/doc/cairn/changelog.gz"
	install -D -t "$tree/DEBIAN" packaging/deb/postinst packaging/deb/prerm
	(cd "$tree" && find usr -type f -print0 | LC_ALL=C sort -z | xargs -0 md5sum >DEBIAN/md5sums)
	{
		cat packaging/deb/control
		echo "Version: $debian_version"
		echo "Architecture: $arch"
		echo "Installed-Size: $(du -sk --apparent-size "$tree/usr" | cut -f 1)"
	} >"$tree/DEBIAN/control"
	dpkg-deb --root-owner-group -Zxz -z1 --build "$tree" "$out/cairn_${version}_$arch.deb" >/dev/null
}

# opkg takes a package only under its own name for the processor, so each of those gets the same files.
ipk() {
	tree=$work/ipk-$arch
	install -D "$program" "$tree/data/usr/bin/cairn"
	install -D packaging/openwrt/cairn.init "$tree/data/etc/init.d/cairn"
	install -D -m 644 packaging/openwrt/cairn.config "$tree/data/etc/config/cairn"
	install -D -m 644 packaging/openwrt/cairn.nft "$tree/data/usr/share/nftables.d/chain-pre/input/50-cairn.nft"
	GOARCH=$arch licences | install -D -m 644 /dev/stdin "$tree/data/usr/share/doc/cairn/third-party-licences.txt"
	# A firmware upgrade keeps only the files that are listed.
	printf '/etc/cairn/\n' | install -D -m 644 /dev/stdin "$tree/data/lib/upgrade/keep.d/cairn"
	install -D -t "$tree/control" packaging/openwrt/postinst packaging/openwrt/prerm
	echo /etc/config/cairn >"$tree/control/conffiles"
	echo 2.0 >"$tree/debian-binary"
	pack "$tree/data.tar.gz" "$tree/data" .
	for processor; do
		printf 'Version: %s\nArchitecture: %s\n' "$debian_version" "$processor" | cat packaging/openwrt/control - >"$tree/control/control"
		pack "$tree/control.tar.gz" "$tree/control" .
		pack "$out/cairn_${version}_$processor.ipk" "$tree" ./debian-binary ./data.tar.gz ./control.tar.gz
	done
}

for arch in amd64 arm64; do
	echo "Building linux/$arch" >&2
	program=$work/cairn-$arch
	GOARCH=$arch go build -trimpath -buildvcs=true -ldflags='-s -w' -o "$program" ./cmd/cairn
	version=$(go version -m "$program" | awk '$1 == "mod" { print substr($3, 2) }')
	# With a tilde, a build between two tags sorts before the later one.
	debian_version=$(echo "$version" | tr - '~')
	archive
	deb
	case $arch in
	amd64) ipk x86_64 ;;
	arm64) ipk aarch64_generic aarch64_cortex-a53 aarch64_cortex-a72 aarch64_cortex-a76 ;;
	esac
done
cd "$out"
sha256sum cairn_"$version"_* | tee SHA256SUMS
