package lab

func spreadChildren(string) {}
