package version

import "github.com/fedstore/fedstore/internal/base/errcode"

// A federation version fixes the log commands, the behaviour of every Apply, and the stored formats.
const (
	// V1 is the version of a peer or a record that declares none.
	V1 uint32 = 1
	// V2 adds activation entries, the running hash and declared versions.
	V2 uint32 = 2
	// V3 rejects late commands, and checks the conditions of each irreversible step in Apply.
	V3 uint32 = 3
	// V4 suspends access after a restore, indexes link targets, and adds parity to each fragment file.
	V4 uint32 = 4
	// V5 corrects the rules that could delete a kept copy or undo the end of access. docs/versions.md lists them.
	V5 uint32 = 5
	// Supported is the highest version that this build supports.
	Supported = V5
	// Minimum is the lowest version that a peer must support. Under a lower active version, this build only
	// replicates and activates.
	Minimum = V3
)

// Decode returns the version that a field stands for, which is V1 if it is absent.
func Decode(field uint32) uint32 { return max(field, V1) }

// NewUpgradeError refuses a site that has declared a version below the active one.
func NewUpgradeError(code errcode.Code, site string, declaredVersion, activeVersion uint32) error {
	return errcode.New(code, "site %s runs a release for federation version %d, but version %d is active; "+
		"upgrade its fedstore binary and restart its nodes", site, declaredVersion, activeVersion)
}

// NewObsoleteError refuses a peer that has declared a version below Minimum.
func NewObsoleteError(peer string, declaredVersion uint32) error {
	return errcode.New(errcode.Unavailable, "%s runs a release for federation version %d, expected at least %d; "+
		"upgrade its fedstore binary", peer, declaredVersion, Minimum)
}
