#!/bin/sh
# Builds fedstore at $1 with a standard library whose wall clock is wrong: 5 minutes ahead in the
# processes of odd-numbered simulated sites, and 5 minutes behind in those of even-numbered ones.
# `make skew` runs the tests on real processes with it.
set -eu
source=$(go env GOROOT)/src/time
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

sed '/^func Now() Time {$/{n;s/$/; sec += skewSeconds/;}' "$source/time.go" > "$scratch/time.go"
grep -q skewSeconds "$scratch/time.go"
cat > "$scratch/skew.go" <<'GO'
package time

import "internal/stringslite"

// skewSeconds depends on the first simulated site that the command line names.
var skewSeconds = func() int64 {
	commandLine, _ := readFile("/proc/self/cmdline")
	for _, prefix := range []string{"/profiles/site", "/sites/site"} {
		if _, rest, found := stringslite.Cut(string(commandLine), prefix); found && len(rest) >= 2 {
			return int64(rest[1]%2)*600 - 300
		}
	}
	return 0
}()
GO
printf '{"Replace": {"%s": "%s", "%s": "%s"}}' "$source/time.go" "$scratch/time.go" "$source/skew.go" "$scratch/skew.go" > "$scratch/overlay.json"
go build -overlay "$scratch/overlay.json" -o "$1" ./cmd/fedstore
