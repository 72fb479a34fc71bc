package transport

var DialThroughGateway = (*Dialer).dialThroughGateway
