package profile

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
)

// PositionsDirectory is the subdirectory of a profile that holds its log positions. Its name has the
// format's version.
const PositionsDirectory = "positions-v1"

// ReadPositionsDirectory is PositionsDirectory for the positions of lookups.
const ReadPositionsDirectory = "read-positions-v1"

// removeForeignPositions removes the log positions in directory, unless its profile is of federationID.
func removeForeignPositions(directory, federationID string) error {
	previous, err := identity.LoadTrust(statedir.New(directory))
	if err == nil && previous.GetRegistry().GetFederationId() == federationID {
		return nil
	}
	return errors.Join(os.RemoveAll(filepath.Join(directory, PositionsDirectory)), os.RemoveAll(filepath.Join(directory, ReadPositionsDirectory)))
}
