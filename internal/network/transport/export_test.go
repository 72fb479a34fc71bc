package transport

var DialThroughGateway = (*Dialer).dialThroughGateway

func (s *Server) SetConnectionCapacity(capacity int) {
	s.connections.getCapacity = func() int { return capacity }
}
