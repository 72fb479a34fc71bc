package config

import (
	"errors"
	"net"
	"net/url"

	"github.com/fedstore/fedstore/internal/base/principal"
)

// OIDC is the table [oidc] of a gateway: the site's OpenID Connect provider.
type OIDC struct {
	Issuer       string `toml:"issuer"`
	ClientID     string `toml:"client_id"`
	ClientSecret string `toml:"client_secret,omitempty"`
	// UsernameClaim names the claim that holds the user's name. The default is preferred_username.
	UsernameClaim string `toml:"username_claim,omitempty"`
	// UserDomain, if set, requires that claim to be NAME@UserDomain.
	UserDomain string `toml:"user_domain,omitempty"`
	// CreateUsers admits every account of the provider, not only those added with `user add`.
	CreateUsers bool `toml:"create_users,omitempty"`
}

func (o *OIDC) validateTable(path string, role principal.Role) error {
	if role != principal.RoleGateway {
		return NewKeyError(path, "oidc.issuer", o.Issuer, errors.New("the table applies only to a gateway"))
	}
	issuer, err := url.Parse(o.Issuer)
	if err != nil || issuer.Host == "" || issuer.Scheme != "https" && (issuer.Scheme != "http" || !net.ParseIP(issuer.Hostname()).IsLoopback()) {
		return NewKeyError(path, "oidc.issuer", o.Issuer, errors.New("expected an https URL, or an http URL with a loopback address"))
	}
	if o.ClientID == "" {
		return NewKeyError(path, "oidc.client_id", o.ClientID, errors.New("expected the ID of the client that is registered at the provider"))
	}
	return nil
}
