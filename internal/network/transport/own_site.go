package transport

// GetSite returns the site of the dialer's principal, or "" if it has no credentials.
func (d *Dialer) GetSite() string {
	if d.credentials == nil {
		return ""
	}
	return d.credentials.GetPrincipal().Site
}
