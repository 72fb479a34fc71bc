package node

// CheckStateDirectory refuses one of the node's state directories if its disk belongs to another federation or site.
func (r *Runtime) CheckStateDirectory(directory string) error {
	return r.Config.CheckStateDirectory(r.Trust.GetRegistry().GetFederationId(), directory)
}
