package membership

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// Activate records entry.Version in the registry. Any change of the registry since the proposer
// checked the sites rejects it, because a site may have joined or returned.
func Activate(tx kv.Writer, entry kv.LogEntry, command *pb.ActivateVersionCommand) error {
	registry, err := GetRegistry(tx)
	if err != nil {
		return err
	}
	if expected := command.GetExpectedRegistryVersion(); expected != registry.Version {
		return errcode.New(errcode.Conflict, "the site registry has version %d, expected %d", registry.Version, expected)
	}
	if err := errors.Join(saveVersion3Index(tx, registry), saveVersion5LogIndex(tx, entry, registry)); err != nil {
		return err
	}
	_, err = (&transaction{Writer: tx, entry: entry, registry: registry}).saveRegistry()
	return err
}

// EncodeActivation returns the command of an activation that directly follows the access state in reader.
func EncodeActivation(reader kv.Reader) ([]byte, error) {
	registry, err := GetRegistry(reader)
	if err != nil {
		return nil, err
	}
	activation := &pb.ActivateVersionCommand{ExpectedRegistryVersion: registry.Version}
	return proto.Marshal(&pb.AccessCommand{Command: &pb.AccessCommand_ActivateVersion{ActivateVersion: activation}})
}

// requireActiveVersion refuses the return or admission of a site that has declared an earlier
// version. A proposer that had not applied the activation declared none, and a retry will.
func (t *transaction) requireActiveVersion(site string, declaredVersion uint32) error {
	if version.Decode(declaredVersion) >= t.entry.Version {
		return nil
	}
	code := errcode.Conflict
	if declaredVersion == 0 {
		code = errcode.Unavailable
	}
	return version.NewUpgradeError(code, site, version.Decode(declaredVersion), t.entry.Version)
}
