package transport

import (
	"net"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// RedirectVariable names the environment variable whose value nodes and profiles pass to SetRedirects.
const RedirectVariable = "FEDSTORE_CORE_ADDRESSES"

// redirect applies only to recordedAddress, so a change of the registry ends it.
type redirect struct{ recordedAddress, actualAddress string }

// SetRedirect makes new connections to the core of site use address, until the registry records another.
func (d *Dialer) SetRedirect(site, address string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.redirects[site] = redirect{d.trust.GetSite(site).GetCoreAddress(), address}
}

// SetRedirects calls SetRedirect for each element of "SITE=HOST:PORT,...", which may be empty.
func (d *Dialer) SetRedirects(list string) error {
	for element := range strings.FieldsFuncSeq(list, func(character rune) bool { return character == ',' }) {
		site, address, _ := strings.Cut(strings.TrimSpace(element), "=")
		if _, _, err := net.SplitHostPort(address); err != nil || principal.ValidateName("site", site) != nil {
			return errcode.New(errcode.Invalid, "%s has the element %.300q, expected SITE=HOST:PORT",
				RedirectVariable, element)
		}
		d.SetRedirect(site, address)
	}
	return nil
}

// ResolveTarget returns target with the address that a new connection uses.
func (d *Dialer) ResolveTarget(target Target) Target {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	current, found := d.redirects[target.Peer.Site]
	if found && target.Peer.Role == principal.RoleCore && current.recordedAddress == target.Address {
		target.Address = current.actualAddress
	}
	return target
}
