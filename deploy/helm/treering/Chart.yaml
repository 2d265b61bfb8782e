apiVersion: v2
name: treering
description: A metrics, logs and traces store whose only durable home is object storage
version: 0.7.0
appVersion: 0.7.0
