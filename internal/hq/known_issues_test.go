package hq
