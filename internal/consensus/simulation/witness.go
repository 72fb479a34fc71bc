package simulation

// ReportCommitted passes a witness's entry to the running core of a site.
func (w *World) ReportCommitted(siteID, group uint32, term, index uint64) {
	c := w.getSite(siteID).core
	c.runOrDefer(func() { c.replica.ReportCommitted(group, term, index) })
}
