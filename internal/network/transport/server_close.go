package transport

// Close ends the workers of a server on which Serve has returned or was never called.
func (s *Server) Close() {
	for _, rpcServer := range s.rpcServers {
		rpcServer.Stop()
	}
}
