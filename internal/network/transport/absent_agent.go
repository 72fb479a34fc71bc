package transport

import (
	"errors"
	"strings"
)

var errAgentAbsent = errors.New("the agent is not connected to its gateway")

// IsAgentAbsent reports whether err is a gateway's answer that it has no connection from the agent. gRPC keeps only
// the text of a dial error.
func IsAgentAbsent(err error) bool {
	return err != nil && strings.Contains(err.Error(), errAgentAbsent.Error())
}
