package profile

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/fedstore/fedstore/internal/base/statedir"
)

// agentKeyFile holds an agent's name, a space and its public key. It is no setting, because an earlier
// release refuses a setting that it does not know.
const agentKeyFile = "agent-key"

// SelectAgent makes the profile on disk publish through the agent name. With a publicKey, that must be
// the agent's.
func (p *Profile) SelectAgent(name string, publicKey []byte) error {
	if err := statedir.New(p.Directory).Write(agentKeyFile, append([]byte(name+" "), publicKey...)); err != nil {
		return err
	}
	settings := p.Settings
	settings.AgentName = name
	return SaveSettings(p.Directory, settings)
}

// GetAgentKey returns the key that SelectAgent recorded for AgentName, which may be empty.
func (p *Profile) GetAgentKey() ([]byte, error) {
	if p.Directory == "" {
		return nil, nil
	}
	data, err := statedir.New(p.Directory).Read(agentKeyFile)
	if publicKey, found := bytes.CutPrefix(data, []byte(p.AgentName+" ")); found {
		return publicKey, nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return nil, err
}
