package principal

import (
	"crypto/sha256"
	"fmt"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// HasInstanceEpoch reports whether each process of the role takes an instance epoch.
func (r Role) HasInstanceEpoch() bool { return r == RoleStore || r == RoleGateway || r == RoleAgent }

// IsSameInstallation reports whether two instances have the same machine and configuration file, as far
// as names show. The clone of a virtual machine can have both.
func IsSameInstallation(a, b *pb.Instance) bool {
	return a.GetHost() == b.GetHost() && a.GetMachineId() == b.GetMachineId() && a.GetConfigPath() == b.GetConfigPath()
}

// GetCopyID returns the name by which an administrator selects one copy of a node. It outlasts a restart
// of the process, and differs between the clones of a virtual machine once each has booted.
func GetCopyID(instance *pb.Instance) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", []string{
		instance.GetHost(), instance.GetMachineId(), instance.GetConfigPath(), instance.GetAddress(), instance.GetBootId(),
	}))
	return fmt.Sprintf("%x", digest[:6])
}
