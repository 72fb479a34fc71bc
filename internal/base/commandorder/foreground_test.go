package commandorder

func init() { unorderedMethods["it changes only the pace of repair"] = "ReportForeground" }
