package api

import "example.com/cairn/internal/item"

func (*scripted) TellPlace(item.Place) {}
